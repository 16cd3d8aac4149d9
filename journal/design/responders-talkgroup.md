# The responders' talkgroup

## Problem

Responders heard only the channel of the guard in trouble. They could not talk to each other unless they shared a zone, and command could address them only one by one.

## Options

All were compared on paper.

| Option | Verdict |
|---|---|
| Use the first guard's emergency channel | Rejected. Its open microphone holds the floor for 10 s after each press, and a report or an incident opened by hand has no such channel. |
| A talkgroup in the roster or the assignment table | Rejected. It needs a screen, and guards must be able to respond without one. |
| The dispatch names the talkgroup | Rejected. Volunteers have no dispatch, and a merge would leave two talkgroups. |
| Listen to one name for each alert of the incident | Rejected. A crush gives 50 names on every handheld. |
| The name follows the incident's oldest alert | Chosen. Devices that can hear each other also exchange their logs, so they agree within the alert delay. |

The name is `incident-SENDER-BOOT-SEQUENCE`, with four digits of the boot ID to fit 32 bytes. My first plan left the boot ID out. Sequences restart at each boot, so a
screen's first incident after a restart would have shared a talkgroup with an open one from before. The name exists by its form alone: a check of the sender would refuse a page's whole
selection once that device is revoked. It is not reserved, so a venue that already uses such a name still enrolls.

A merge or a late alert renames the talkgroup. A page keeps hearing an incident talkgroup while somebody talks on it, so the sentence in progress is not cut. An export takes
the name of every member alert for the same reason. Speech from before a split stays with the part that has the oldest alert.

## Handhelds need the incident table

Only screens ran `IncidentTable`. I first started it on a handheld at the first request. That reads the whole log at the moment of an emergency, in which the camera starts too, and
answers are behind that backlog. Every node now follows its log, a handheld every 10 s and at each request. Its page asks only while its guard is involved.

This replaced the page's own join of answers, and its guess "to another emergency nearby". One rule now decides who is coming, on the wall, the handheld and the report.

## Where speech goes

A guard who answers is switched to the talkgroup, because they are running and will not open a menu. One who is only sent hears it, and still talks to their zone.
