# doctor passed a mesh port that was in use

- **Found by** an independent test of the commands (model-run).
- **Symptom.** The node then had no interface.
- **Cause.** doctor never bound the port.
- **Fix.** It binds mesh_port and uplink_port unless the node runs.
- **Cost.** None.
- **Test.** `DoctorCommandTest.failsAMeshPortThatAnotherSocketHolds`.
