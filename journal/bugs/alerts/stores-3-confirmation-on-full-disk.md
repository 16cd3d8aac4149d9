# A restart on a full disk lost an order's confirmation

**Found by:** independent test of the node's storage (model-run), on node processes (`confirmation-on-full-disk`).

**Symptom:** A guard out of reach confirmed an order on a full disk. After a restart, also by SIGTERM, no screen ever listed it. Release 0.5.0 has it too.

**Cause:** Only entries went to the reserve.

**Fix:** Confirmations go there too, and stay until the segments have them. A disk whose reserve is unwritable too still cannot keep one.

**Test:** `DiskFaultTest.keepsTheConfirmationOfAnOrderInTheReserve`.
