# Pages that claim only what is known

Using 0.4.0's pages showed ten kinds of wrong answer: work that followed a device and not its holder, calls without shared state, alarms that waited for
rendering, a scroll that cancelled an emergency, false all-clears, orders confirmed unseen, dropped levels, a microphone that was not retried, items out of
sight, and status texts without proof. [docs/console.md](../../docs/operating/console.md#status-texts) lists each text with its proof. The options that the first round of fixes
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

## The third check

Another model that had written none of the fixes logged every change of both pages' visible text, at 1366x650 and 360x560, on seven nodes in one JVM.
Times are wall-clock, from one run each. Scrolling, equal orders, levels, failed devices and hidden items showed no fault. After 610 s hidden, an emergency and an
order each sounded in 26 ms, and the escalation at 15.2 s.

| Finding | Cause | Fix |
|---|---|---|
| A cut-off wall said "Connected" for 6.0 s. With the radios lost and the LAN intact it did so for 15.8 s, with "Speak now" for 13.8 s, and an order's end looked delivered. | The other screen kept it in sync, so only roll call could show the loss. | `guard_silence_ms`, and pings while it grows: 2.6 and 2.9 s. A record is delivered only if a guard was heard after it. |
| "Private call with Ben" while the emergency's open microphone went to command and nearby guards | Only a held talk button warned. | The call says "NOT PRIVATE". |
| A call that was ended while cut off rang again, and kept ringing. | The peer's late speech counted as a new call. | Speech does not ring within 60 s of a call with that device. |
| "Speak now" on `command` and on a distant zone, in an island of two guards | Only the emergency channel checked the path. | Every talkgroup does. A wall's talkgroup without guards needs another screen. |
| "Speak now" and a plain "Acknowledged" for a suspended device; a warning for a guard who did hear on a spare | The ping went to the sender's device, and a suspended one answers it. | Check the holder's present device and its suspension. |
| "Unanswered" although the unreachable wall had acknowledged; "NOT RECORDING" while it recorded; "No alerts" and "in contact" just after a cut; "the camera is off" for a failed one | The absence of a message was worded as a fact. | The texts say what is known, and its age. A screen that leaves the LAN is named after 3.7 s instead of 14.4 s. |
| A handheld gave the distance between two posts as "about 40 m". A person on a spare was the nearest guard to their own report. | Only the wall labelled posts, and dispatch left out the sender's device. | "by post"; leave out the author. |

The eight new or extended browser tests fail on the pages from before these fixes.

On the demo's 20 processes, the second screen warned 2.6 s after the recorder and the relay were paused, and 3.2 s after all guards were. It did not warn during
the fight on the choked cell. With 13 of 17 guards paused, it warned for 1 s, until it heard one of the others. The pings' cost was not measured on a whole venue:
a wall sends at most one a second while a guard replies, and three a second for up to 15 s after the last report.

Still open: the counts take 15 s to show that only some guards are cut off. A closed page showed after 9 s, because only roll call reports it. A handheld cannot tell whether
any wall has a page open.

## Options not taken

- **The neighbors' link reports instead of pings.** A report lists the links of one medium, so a screen cannot see another's radio or a relay's uplinks.
- **Closing the open microphone on Reply.** Any caller could then end an emergency's sound with one tap by the guard.
- **Order by arrival, corrected within each sender.** It survives a wrong clock, but a guard who returns to contact would get two screens' orders in any order,
  and two handhelds would number them differently. Capping the creation time at the time of receipt brings the fault back on a handheld whose clock is slow.
- **A silence limit of 20 s.** A healthy whole venue's [longest silence](link-state-and-unicast.md) was 16 s, so 15 s can briefly name a guard who is present. That statement
  is true, and the roll call's rows already made it.
- **Every ended order on a spare.** The spare cannot know which ends the person has seen. Repeating those of 15 minutes costs a tap each; all of them would bury a new order.

## A third pass

A spare that was cut off said "Not acknowledged" of its holder's emergency without the wall's qualifier. It now adds "as far as known".

| Fault | Cause | Fix |
|---|---|---|
| A device that was suspended while it filmed kept sending video behind its lock screen. | The lock was only a style. | The roster's change stops the camera and the open microphone, without waiting for a render. Showing LIVE and Stop on the lock screen was not chosen: nobody may be holding a mislaid device. |
| A held talk button kept the microphone open after a suspension or a resolution had hidden it. | Only the pointer's release ended a press. | A `ResizeObserver` releases any held button that is no longer rendered. |
| After a cut-off reload, a delivered emergency showed "Not delivered yet" for 0.2 s. A delivered cancellation likewise showed "command does not know yet". | An unanswered query counted as `sending`. | A separate state, "Checking delivery". |
| After a cut-off restart and a reload, "Not delivered yet" stayed. | Both the node and the page had forgotten the acknowledgement. | The browser stores the last 200 statuses. That alone would not cover a new browser. |
| "No alerts received" was in the loading page. | It was static markup. | Only the render writes it. |

The eight tests of `HiddenCaptureTest` and `PageLoadTest` fail without these fixes. The suspension's fix is in the page, so it does not stop another API client's running feed.

## A fourth pass

| Fault | Fix |
|---|---|
| A cut-off wall stated its own undelivered suspension and move as fact. | The row says "Change may not have arrived" until the device's next report. |
| An emergency that had been cut off for 30 s was "not acknowledged for 0 s". | "since receipt". Counting from the sender's date would trust its clock. |
| An emergency's marker alternated between two levels. | The guard's polled position now ages between polls, as the alert's does. |
| A tile and the nearest guards said that the node was down for up to 1.3 s after its restart. | A new connection clears both. |
| A cut-off wall with an empty disk named a former holder on a tile. | "Last known". The alert's author would be wrong after a handover. |
| "2 of 3 not confirmed" for an order to two devices. | The row names the former holder who confirmed. Dropping that confirmation would hide a guard who may be acting on it. |
| The list with the accessible name "Other live cameras" held emergencies without one. | Renamed. This is the only fix without a test that fails before it. |

With the demo's recorder and relay paused, a handheld said "Command connected by uplink" at 2.4 s, "not reachable" at 3.4 s, "by uplink" again at 4.4 s
and "not reachable" from 5.4 s; in another run, from 6.5 s. The page repeats the node's `command_reachable`. The cause was not traced. A ping from each handheld would prove
the path, but would load a choked cell, and was not tried.

Also open: an emergency that is queued while the node is down bears the next holder's name if they sign in through the API before the page reopens. The node signs
a record for its present holder, and holding the emergency back, as the page does with a confirmation, would be worse.

A reworded uplink text and an author's name in the alert's text did not satisfy a repeated check: the first was still green, and the title still named the next holder. The text is now a warning.
An alert queued before another person's sign-in now waits for that person, like one that a closed page left long ago. It would have summoned help to the wrong guard. After a mere sign-out it is sent at once.

A check of fb5b789 found two more false claims ([pages-2](../bugs/pages/pages-2-remnant-tick.md), [pages-1](../bugs/pages/pages-1-next-holders-name.md)). "Command connected" returned for 2 s in 1 of 10 outages. An alert whose node fails before the page notices has no recorded author, and takes the next holder's name.
It also found that a reload resumed the camera for the next holder, which is fixed.
