# A crash during a sign-in undid a later sign-out

**Found by:** `chaos --kind faults`, seeds 13000360, 13000546 and 13000590 (3 of 600), as `assignment_undone`.

**Symptom.** A handheld crashed 5 to 18 ms after a sign-in. In one seed it then signed out, out of reach and `durable`, and the holder returned after another restart. In the other two it ended a sign-in that every other device showed.

**Cause.** The sign-in was flooded before its write. The next boot knew nothing of it, and without command's time selected a lower version.

**Fix.** A node floods its own assignments after their write or its failure markers, and after 250 ms if the disk stalls. Suspensions are not delayed, because alerts wait for them. A crash during a longer stall still leaves no trace, like the read-only disk of core-8, and the versions then follow the device's clock (known-11).

**Cost.** Other devices see a sign-in or a move one write later, 20 to 70 ms in the simulator.

**Test.** `WriteAheadTest`.
