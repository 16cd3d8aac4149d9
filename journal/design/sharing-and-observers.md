# Sharing an incident, and the observer

## Problem

A police liaison needed a full screen, which could resolve an emergency and suspend a guard, and nothing reached the police's own maps.

## The observer

| Option | Verdict |
|---|---|
| A sixth `Role` | About 60 conditions in `core` ask whether a device is a screen, and most mean "a sink on command's LAN". Each missed one would silently cost the observer its video, speech or roll call. |
| A login on the page | The node's API would still accept everything. |
| **A flag on a screen's roster entry** | Routing and transport are untouched, and stored rosters decode as before. The few checks of authority use `hasAuthority`. Chosen. |

A screen also acts without an operator, and each such job had to be taken from the observer, or its records would be rejected and its chain would stall: publishing confirmations, expiring records, repeating the list of pins, and ending dispatches.
Two elections by lowest ID also had to skip it. The screen that sends command's demands carries the pins of all, so an observer with the lowest ID would have lost them. A confirmation would have waited 1 s for each observer.

At first an observer's receipt counted as delivery to command, on the assumption that a wall on its LAN has the alert at once. An independent test killed both walls, and a guard read "delivered" while only the police had the emergency.
An observer now witnesses like a guard, and reports no talker as heard. It is still a root of the command gradient, so `command_reachable` is true while it alone runs.

## The share

A share is a change of an incident in the alert log, so every screen agrees on it, and the event report lists it without new code.

A new emergency reopens a closed incident, and must not resume its share. Comparing the emergency's time with the resolution's would trust a handheld's clock, and a slow one would share without consent.
Counting alerts, as an outcome does, would end the share of an incident that grows. The screens therefore write an `unshare` when an incident closes, in the turns in which they end its dispatches. That also dates the end in the report.

The gateway keeps no queue. It derives the markers from the node's state each second, and sends the differences, so a reconnection sends the present and never a position from before the end of a share.
A node that is catching up may have a share without its end, so it starts none. The same test showed a cut-off screen refreshing a withdrawn incident indefinitely; its markers now go stale.

A video URL with an ordinary account would have given every TAK user all cameras for good. The RTSP server's `access: shared` ties the account to the share.

## Not done

The wall does not show the gateway's connection. Nothing is received from TAK. The marker types follow node-cot's schema, and how a real client draws them was not checked.
