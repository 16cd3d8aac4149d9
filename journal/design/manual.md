# A manual for a newcomer

## The problem

A design review found 28 pages of 59,000 words in one directory, with no diagram or glossary. Operating pages mixed commands with message layouts. Overload was described in three pages, each
restating its code's branches. Tables of releases 0.4.0 and 0.5.0 read as current, and two cited commits were not in the history. The demo printed "video 25%" without saying that this is a live picture, and `status` printed a list of fields and no answer.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Sorting | Three directories, and the protocols of staff, keys and location moved to pages of their own | Sorting whole pages only. It was done first, and left an operator reading marker files. |
| Overload | One page of ranks, states, thresholds and signals. It names the classes for finer constants. | Keeping every constant: they change with each tuning, and nobody updated all three pages. |
| Old figures | Run what one core allows again, and move the rest to [earlier-figures](earlier-figures.md) | Labelling them in place: they were labelled, with a commit that nobody could look up. `match-night-field` alone took 24 minutes of wall-clock time on one core. |
| The verdict of `status` | `doctor`'s checks of a running node, shared as `StatusChecks` | A `problems` field in the API. It would have covered only /health, which ignores contact and suspension, and a node that is not yet restarted after an upgrade would lack it. |
| Its exit code | Still 0 | 1 for `FAIL`: scripts already call `status` to learn whether the node answers. |
| The demo's crisis | Reports from the history when its time is up | Blocking the prompt for 30 s, which prevents a `cut` during it. |

The demo's clip had no preview, so a crisis would have shown blank tiles where a real camera shows stills. It now has one.

## What is left

The manual is better sorted, but hardly shorter: the internals of links, alerts and routing still state most of their constants.
The demo was tried with 10 processes on one core, where it showed 6 to 9% of the frames and warned of its lag. Its crisis had only three emergencies there, so no feed became stills.
