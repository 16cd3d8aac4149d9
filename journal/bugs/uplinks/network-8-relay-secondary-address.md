# A relay answered from the wrong address (also outside-19)

- **Found by:** The independent test of the network (model-run), case `relay-secondary-address`.
- **Symptom:** No emergency arrived.
- **Cause:** The wildcard socket replies from the primary address.
- **Fix:** `UplinkLink` also binds each local address, and answers from the one that the guard used.
- **Cost:** One socket for each address.
- **Test:** `NetworkVariantsTest.relayAnswersFromItsSecondaryAddress`.
