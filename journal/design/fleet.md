# The fleet at a glance

## Problem

Roll call had each device's battery, version and disk, but neither its roster version nor its pending footage, and no command judged them.

## Options

| Option | Radio cost, computed for 2,400 devices | Drawback |
|---|---|---|
| Ask each device on demand | A flood and 2,400 routed replies for each run | A burst whenever somebody runs it, also during an incident. An absent device gives nothing. |
| Extend roll call's health (chosen) | Two varints, usually 2 bytes a minute for each device: 80 bytes a second in the whole venue, in frames that exist | Values are up to a minute old. |

Only the second was built. A change of roster version, disk state or `/health` goes in the next report. A change of pending footage does not, because every
press of the talk button makes one.

## A stale verdict

Most reports omit health, and a screen restores its contacts from disk. So a screen that was started before a shift would show a device as in contact, with the battery of
the previous night. Health now has its own age, which is unknown after a restart, and such a device is `awaiting_health` instead of ready.

The new fields follow a flag in the disk's byte, so the contacts that 0.4.0 stored still open.
