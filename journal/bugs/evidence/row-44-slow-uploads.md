# Routine footage waits on a busy channel

- **Found by:** the audit (seeds 22, 31 and 32 of 0.4.0) and the soak test, both model-run.
- **Symptom:** A camera uploaded nothing for 17 minutes. Elsewhere 20 to 30 MB were pending after 180 s. Footage that waits is lost with its handheld.
- **Cause:** A hop dropped every routine upload while its utilization was 25% or more, even with nothing to yield to. The slow uploads on idle links were not isolated.
- **Fix:** After 30 s of that, a hop passes 30 datagrams a second, unless a feed loses enhancement there. `StarvedUploadTest` and `RadioAirtimeTest` show it.
- **Failed attempts:** Simulated in the sector on the field profile, with three feeds to the recorder for 150 s, on seeds 1 to 3. Uploads were 0.1 to 0.6 MB, and 67 to 69% of the enhancement arrived. Granting the minimum rate beside a feed to command passed the unit test and changed neither figure, also when shedding no longer barred it; probably no hop is blocked for 30 s without a break. Granting it at once uploaded 7 to 8 MB, but left 48 to 50% of the enhancement. That inverts the promised rank of uploads, so it was not kept.
- **Open:** A feed to command loses enhancement from 20% on, so beside one the rank still leaves uploads nothing. `RadioAirtimeTest` expects that. The earlier expected failure was wrong: it replaced the hop's gate with one that always refused.
