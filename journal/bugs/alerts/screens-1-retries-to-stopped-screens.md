# Repeated confirmations went to stopped screens (screens-1)

- **Found by** the independent test of the core on node processes (model-run).
- **Symptom.** Five of six screens lost power, and the first attempt was lost. 16 of 24 confirmations took over 50 s, and 5 had not arrived after 150 s.
- **Cause.** A route outlives its screen by 240 s, at a higher cost. Each retry chose among all routes at random.
- **Fix.** Confirmations and delivery queries alternate between the nearest screen and a random one.
- **Rejected.** Sending each retry to both would double the retries of a whole venue in a jam.
- **Cost.** If a stopped screen is still the nearest, only every second retry can succeed.
- **Elsewhere.** `LossRecovery` also asks a random screen, but its retries are at most 4 s apart, and it is unchanged.
- **Test.** `StoppedScreensTest`.
