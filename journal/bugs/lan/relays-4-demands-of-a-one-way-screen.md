# A screen that only sent on the LAN kept new feeds from the others

- **Found by:** The independent test of the LAN fixes on node processes (model-run), case `deaf-screen`.
- **Symptom:** While the lowest watching screen received nothing on the LAN, another screen got no video of a camera that started.
- **Cause:** The screens left their demands to the lowest one that they heard, although it lacked their interests and any route.
- **Fix:** A screen defers only to a lower one with which it has a two-way link.
- **Cost:** During such a fault, two screens send demands.
- **Test:** `SplitCommandMediaTest.shouldNotLeaveDemandsToALowerScreenThatOnlySendsOnItsLan`.
