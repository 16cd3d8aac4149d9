# Rebuilding the console around items and open state

Used as guards and controllers would use it, the console of 0.3.0 showed dozens of faults. [console.md](console.md) records the decisions behind
them; this entry replaces its sections on sound and on grouping. Most of the faults came from five decisions.

| Decision in 0.3.0 | What it caused | Now |
|---|---|---|
| A zone's alerts form one incident, with one headline | One feed, marker and outcome for three emergencies; search results that mixed three alerts | Every alert is an item. A zone is only the scope of a bulk action, which covers what was on show at the press. |
| Sounds and tiles follow arrivals | Silence after a reload or an outage; no feed for a second emergency; screens that disagreed | Both are functions of what is open. |
| Names and authority come from today's roster | A revoked screen reopened a fire; a rename rewrote history | The record carries the name and zone, and the node checks authority on receipt. |
| A label reports what the user asked for | "Mic open" with nobody in range | A label needs its evidence: frames sent, a peer in reach, a receipt. |
| Each dangerous button has its own precaution | A double tap was the precaution for False alarm, and three taps on Stop supplied it | One guard measures every button, and one gesture, the hold, means intent. |

## What is open, before the log has loaded

An alarm that follows open state would sound for each old emergency while the backlog loads, because its resolution comes in a later page.
Waiting for `current` would silence a restarted device that has no peer. The log therefore counts an emergency or order as open once the node
has named it in `urgent_alerts`, or once the log is current. What remains: during a reload, an acknowledged emergency can sound once, before its acknowledgement loads.

## Moved controls

| Option | Verdict |
|---|---|
| Freeze a list while the pointer is over it | Not built. It hides a new emergency, and a finger does not hover. |
| Compare layout offsets | Not built. When the last row of a scrolled list goes, the row above slides under the finger with its offset unchanged. |
| Compare viewport rectangles after each DOM mutation, and take a new baseline on each scroll | Chosen. It needs no knowledge of any panel. |

A fixed 0.5 s would let the fifth tap of a burst through, so each refused tap restarts it, up to 1.5 s. With the guard removed, the tests for
the double confirmation and the re-sorted row fail.

## Taking back a draft

A page cannot know whether a silent node has read a request. Resubmitting to learn the ID, and then cancelling, would send an evacuation that
might never have gone out. So a withdrawn draft stays as a tombstone: it is never sent, and is cancelled if it appears in the log. A paused node
also reads its socket whenever it resumes, which no timer in the page prevents; orders therefore carry `expires_at_ms`.

## One channel for each emergency

Two talkers on one floor would have changed the voice protocol. A talkgroup for each sender needs no change, and gives command a way to talk back.
The cost is that listeners join only when the alert arrives. The wall hears 16 channels and a handheld 3. Those limits are judgements, not
measurements: 300 open microphones would be 9.6 Mbps at the top rank. The wall says when it applies its limit.

## Nearest guards

| Option | Verdict |
|---|---|
| A scoped flood from the sender, which each guard answers | Exact hops, but it spends airtime at the incident, and fails when the sender is down. Not built. |
| The sender's neighbor list in the alert | One hop only, and stale within a minute. Not built. |
| A breadth-first search of the screen's link state | Chosen: no airtime. It overcounts guards outside the backbone, so posts break ties. |

A hop is ranked as 20 m, a guess from the radio's 25 m range. I did not measure how well the ranking matches true distances.

## Cost

`WallBenchmark`, wall-clock, at load averages of 38 to 77. The runs of 0.3.0 are from another day, so only a large change would show.

| | 0.3.0, four runs | Now, four runs |
|---|---|---|
| Loading, s | 1.3 to 2.0 | 1.9, 2.3, 1.4, 1.7 |
| Animation frame interval, p99 ms | 33 to 67 | 50, 50, 33, 50 |
| Search keystroke, p95 ms | 24 to 54 | 69, 36, 31, 50 |

## Found while building

| Seen | Cause |
|---|---|
| With the node down, a reload stayed at "Connecting". | The cache left out `/api/`, which is also a directory of the console's own modules. |
| A search for the guard Dev found everyone. | The version, "development", was searchable. An odd version is now flagged instead. |
| At 320x568 the report form pushed the emergency button off the screen. | Flex shrink factors that sum to less than 1 absorb only that share of the overflow. |
| The rotation test passed without its fix. | The camera's new retry restarted the failed encoder. The test now counts camera starts. |
| One entry without a `post` stopped the render of every later panel. | Each view now renders in isolation. |
