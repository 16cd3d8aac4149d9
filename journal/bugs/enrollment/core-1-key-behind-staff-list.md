# A key change waited behind a staff list (core-1, authority-6)

- **Found by** an independent test of the core, and of the authority (model-run).
- **Symptom.** Beside an informed screen, a returning guard used the old key after 2 s, and a revoked device read its emergency. The key came after 8
  s.
- **Cause.** Updates applied only in order, at 20 a second, and the boot check timed out while they arrived.
- **Fix.** Revocations and wrapped keys commute, so `KeyRecovery` sends them first. A node adopts them once the wrapped keys equal the cover of the
  known revocations, so it can serve any neighbor. A signed epoch start stops the old key, and each new update restarts the boot timeout. A higher
  rate was considered and not built: the delay would still grow with the list.
- **Cost.** Message 84. A node with part of a key change is off the mesh until it has the rest.
- **Test.** `KeyRecoveryTest.suppliesTheKeyAheadOfALongBacklog`, `keepsAKeyThatOvertookTheBacklogAcrossARestart`,
  `stopsUsingTheOldKeyOnceASignedUpdateShowsALaterOne`.
