# A subnet stayed ignored after a failed bind

- **Found by:** The independent test of the LAN fixes on node processes (model-run), case `busy-port`.
- **Symptom:** A screen with two subnets exchanged no alerts or speech until a restart, because the mesh's port was briefly in use as it started.
- **Cause:** The fix for an [address without broadcast](ledger-7-address-without-broadcast.md) took every failure for a permanent one.
- **Fix:** Each refresh of the interface retries the missing subnets.
- **Cost:** One failed bind a second for a subnet without broadcast.
- **Test:** `NetworkVariantsTest.screenUsesASubnetThatItCouldNotBindAtFirst`.
