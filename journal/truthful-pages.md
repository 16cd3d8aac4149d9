# Pages that claim only what is known

Using 0.4.0's pages showed ten kinds of wrong answer: work that followed a device and not its holder, calls without shared state, alarms that waited for
rendering, a scroll that cancelled an emergency, false all-clears, orders confirmed unseen, dropped levels, a microphone that was not retried, items out of
sight, and status texts without proof. [docs/console.md](../docs/console.md#status-texts) lists each text with its proof. The options that the first round of fixes
rejected were not recorded, so the first table gives only its outcome. Times are wall-clock, in headless Chromium 156 on one 32-core machine at a load average of 10 to 60.

## Design

| Problem | Decision | Cost |
|---|---|---|
| Orders by device | The order's record names who held each device. A confirmation counts for a staff ID. | The IDs share the text's room in the record. |
| Calls | Each node repeats its end's state every second, and answers an unknown call with the reason. The page holds the talk button until the user dismisses the end. | A missed call blocks the talkgroup until one tap. |
| Hidden tabs | Alarms run on a record's arrival and on a worker's timers. | A phone can still suspend the page. |
| All-clear | The node reports when a neighbor last had exactly its records. | Up to 5 s until a cut shows |
| Levels | A level adds 25 m to a rank. | The figure is an estimate of stairs, not a measurement. |

The 14 browser tests of that round pass, and all 14 fail when they are copied into 0.4.0.

## The second check

A check by a model that had not written the fixes used both pages at 1366x650, 360x560 and 320x568: on the demo's 20 processes, paused in turn, and on seven nodes
in one JVM for staff and levels.

After 620 s hidden, with the page's own timers at one a minute, an emergency sounded 29 ms after its submission on the wall and 15 ms on a handheld. An order sounded
after 25 ms, and the escalation at 15.2 s. That is one run. 0.4.0 had taken 21 s after 80 s hidden.

| Finding | Cause | Fix |
|---|---|---|
| With 13 of 17 guards paused, the wall said "0 open" throughout, and "17 of 17 in contact" for over 20 s. A paused second screen never showed, and a pin looked delivered. | Being in sync proves only that one neighbor agrees. Absent guards were counted only under an empty list, and a resolved alert fills it. Rows used 15 s of silence, and counts 30 s. | One limit of 15 s. The list names who is not heard. |
| A handheld put "Close the gates" above the later "Evacuate", as the newest. | Urgent records are listed as they arrive, and one can overtake another. A repeat of the burst arrived in order. | Sort by creation. |
| A spare announced its holder's own emergency as a colleague's, 40 m away. It did not announce the end of an order that they had confirmed, and the wall called them out of contact. | Three more places used the sender's device. | Use the holder's present device. |
| An export 6 s after its sender was paused had no warning. | The recording has an outage only after 30 s. | The page pings the sender. |
| With a call and blocked sound, the emergency banner was one word wide. A feed on a small phone lost its caption, and the level selector hid the map's summary. | No test had filled the header, or combined those parts. | Layout |
| The next holder got a missed call. | It was stored by tab. | A new holder clears it. An answered call's end stays, because its speaker may still hold the device. |
| A muted microphone would count as working. This came from reading the source. | It delivers silence, which the watchdog takes for data. | Treat `muted` as a failure. The test fakes that flag. |

## Options not taken

- **Order by arrival, corrected within each sender.** It survives a wrong clock, but a guard who returns to contact would get two screens' orders in any order,
  and two handhelds would number them differently. Capping the creation time at the time of receipt brings the fault back on a handheld whose clock is slow.
- **A silence limit of 20 s.** A healthy whole venue's [longest silence](link-state-and-unicast.md) was 16 s, so 15 s can briefly name a guard who is present. That statement
  is true, and the roll call's rows already made it.
- **Every ended order on a spare.** The spare cannot know which ends the person has seen. Repeating those of 15 minutes costs a tap each; all of them would bury a new order.
