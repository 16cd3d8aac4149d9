# page-5 to page-13: changes that a page did not show

| Bug | Cause | Fix | Test |
|---|---|---|---|
| page-5, page-6: the camera outlasted a resolution, and a False alarm in another tab | Only the button's own handler stopped it. | The page watches the state instead: when the device's last emergency closes, by anyone, camera and microphone stop. Command's resolution also gives a notice. | `HandheldNoticeTest` |
| page-7: a cut zone, and a photo out of view | One line with an ellipsis had the count, distance and zone. Scroll anchoring held the caption while the image grew above it. | The line wraps and always has the zone. The photo is revealed again once it is drawn. | `HandheldPageTest` |
| page-9: a lost guard was not named | The list is sorted worst first, but was scrolled. | The latest losses are named outside the scrolling area, and the search takes states. | `WallPageTest` |
| page-10: a tap muted a zone much later | The chip of "Talk to" is always lit, but its tap changed the stored choice. | The tap is ignored. | `WallPageTest` |
| page-11: a wrong reason, and no notice of a move or a spare | `mayCall` folded suspension into one refusal. Nothing compared two rosters. | The refusal names the suspension, under the same `reason`. A handheld that is left for a spare says so and stops filming, unless it has an open emergency. | `HandheldNoticeTest` |
| page-12: no sign-in on the demo | Its authority existed only in memory. | The demo writes it and a staff list, and prints the command. | `RunCommandTest` |
| page-13: "Talk to" and the map cut names, and labels overlapped | A fixed width, and labels centered on their points. | The selector takes the width of its names. A zone's name moves inwards, and a marker's label by whole lines. | `WallPageTest`, `map.test.js` |

Leaving the camera on after a resolution, with only a notice, was considered. The guard has put the phone away by then, and the feed
would take airtime from the next emergency. One tap restarts it.
