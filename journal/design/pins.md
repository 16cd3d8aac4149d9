# Merging pins

**Problem.** The pin list with the higher version replaced the other, so when two screens changed pins without having heard each other, one change was lost.
`set_pinned` also replied before its sync. `PinsTest` covers both.

| Option | Verdict |
|---|---|
| Each screen repeats its lost change | Not built. The screen may be dead by then, and it cannot tell a lost pin from a later unpin. |
| An observed-remove set with a version vector | Not built. A screen that loses its disk reuses its counters, and an entry for each boot has no bound. |
| **The latest change of each feed wins** | Kept. A version is the wall clock, raised above all known versions, so clocks decide only between concurrent changes of one feed. |

Unpins must be remembered, or a screen with an old disk would restore pins. The table holds 64 feeds, about 650 bytes with its signature, and evicts the oldest unpin.
It keeps the highest evicted version, and treats an unknown change up to that version as obsolete. The price: a pin made out of contact is lost if the others
change 48 or more feeds before they hear of it. An old disk seemed far likelier than that.
