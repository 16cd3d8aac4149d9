# Link-local addresses made LAN peers look like radio neighbors

- **Found by:** The independent test of the LAN fixes on node processes (model-run), case `link-local`.
- **Symptom:** Two screens that shared only the LAN listed each other as radio neighbors. Media still arrived.
- **Cause:** Since a node uses [every subnet](network-9-second-address.md), its radio and its LAN both bound 169.254.255.255, and each received the other's broadcasts.
- **Fix:** A subnet that both interfaces have is ignored, unless an interface has no other.
- **Cost:** A mesh cannot use such a subnet on an interface that also has another.
- **Test:** `NetworkVariantsTest.screenIgnoresASubnetThatBothItsRadioAndItsLanHave`.
