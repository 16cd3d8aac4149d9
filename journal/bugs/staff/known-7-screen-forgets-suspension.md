# A corrupt screen forgot its suspension

Found by the independent reproduction of recorded limits (model-run), on node processes (`screen-forgets-suspension`), and by chaos seeds 9203709 and 9203724.

**Symptom.** The suspended device got private speech, or showed the alerts that followed the suspension.

**Cause.** Only the corrupt snapshots had it, and a screen trusts its table after 10 s.

**Fix.** Each suspension in force is also the name of an empty file. Failing closed instead would silence a venue's only screen for good.

This also addresses row 27, chaos seeds 8001953 and 941130, which had stopped failing before this change. By the code, a device that had lost assignments presumed itself suspended until a screen confirmed its table, even with the reinstatement in hand. It presumes that only if the suspension itself is lost.

**Test.** `AssignmentDurabilityTest.keepsASuspensionThatOnlyACorruptScreenKnows` and `acceptsAReinstatementWhileItAwaitsAssignments`.
