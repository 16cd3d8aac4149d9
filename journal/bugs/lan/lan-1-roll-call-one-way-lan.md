# A one-way LAN link took guards out of roll call

- **Found by:** The independent test of the LAN fixes on node processes (model-run), case `survey`.
- **Symptom:** A screen listed another screen and its guards as out of contact, although they answered its pings.
- **Cause:** The [site's reports](../evidence/shift-9-second-post.md) were left to the lowest screen that was heard, whether or not it received them.
- **Fix:** A screen defers only to a lower one with which it has a two-way link.
- **Cost:** During such a fault, two screens can flood the same reports.
- **Test:** `PresenceServiceTest.shouldShowTheGuardsOfAScreenThatALowerScreenDoesNotHear`.
