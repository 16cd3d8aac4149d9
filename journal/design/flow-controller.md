# One owner for airtime

All figures are simulated, on the field profile unless a scenario says otherwise. "±" is a standard error. [media.md](../../docs/internals/overload.md#signals) has the rules.

## Problem

At 4f563c45 seven parts stopped flows, each by its own thresholds. The pause for voice held all video whatever its rank, and doubled while any chunk of any talker was overdue.
On panic nights it left 1 of 12 tiles served (seeds 0, 3, 6, 9, 12 and 15), and on ordinary night 8 it failed all screens. Emergency feeds skipped admission, every new camera pushed 1.5 s of video to command, and the link layer dropped emergency speech for alerts.

## Design

`FlowController` is the only writer of a `FlowState`. A detector sends a `CongestionSignal`: the best rank whose loss would help, how much load must go, and whether a pause is enough.
One selection rule serves the radio, a slow receiver, a relay's downlink and a relay's incoming voice. One start queue serves new, refused and stopped feeds.

| Deleted | Now |
|---|---|
| `Terminator` | `OverloadDetector` reports, and the radio's controller decides. |
| `AdmissionController`, `Reservations` (32 entries at most) | Two controllers in `SourceAdmission`, and `VenueFeeds` |
| `FeedShedder`, and the refusals in `UplinkIngress` | Controllers with other `Timing` rows |
| The doubling pause, its four conditions, `isPausable`, and five timestamps in `LinkLayer` | A signal with a duration |
| Dropping media by message code in the link layer | Each send loop reads its flow's state. |

Not moved: `UplinkPacer` still holds video on an uplink, `MediaPreemption` keeps its own ladder of evidence, and `TreeLoad` and `HoldOff` compare loads to choose delays. The count of load-related constants has hardly fallen.

## Factorial run of the first version

32 nights (9 panic, 17 with 14 feeds, 6 with 6), each run six times, with every switch on in three random runs. That version paused the last feeds for 60 ms whenever any chunk of voice was overdue. It had neither speech on demand nor the new gradient.
Its means were 3.6 served and 6.1 visible of 12 on panic nights, and 7.1 served on the others.

| Switch | Panic: served | Visible | Failed screens of 8 | Worst talker | Ordinary: served | Broken feeds |
|---|--:|--:|--:|--:|--:|--:|
| No pause for voice | **+1.15 ±0.23** | **+2.11 ±0.75** | -0.8 ±0.8 | **-0.055 ±0.022** | +0.16 ±0.12 | -0.06 ±0.14 |
| Resume margin 0.02, no safety margin | -0.11 ±0.25 | +0.19 ±0.41 | +0.4 ±0.3 | +0.006 ±0.023 | +0.10 ±0.17 | **+0.67 ±0.24** |
| Emergencies admitted 0.12 higher | +0.04 ±0.27 | +0.04 ±0.37 | -0.8 ±0.6 | -0.031 ±0.026 | +0.19 ±0.11 (a placebo here) | -0.06 ±0.12 |
| Half the reservation on the path | -0.41 ±0.41 | -0.41 ±0.95 | **+1.3 ±0.5** | -0.003 ±0.021 | +0.04 ±0.09 | +0.14 ±0.14 |
| Stop after 6 late chunks, not 3 | -0.26 ±0.19 | **-0.78 ±0.30** | +0.5 ±0.5 | +0.001 ±0.011 | -0.10 ±0.13 | +0.26 ±0.24 |
| Tolerance of 0.2, not 0.33 | +0.04 ±0.27 | **+0.85 ±0.31** | +0.5 ±0.7 | +0.037 ±0.025 | -0.07 ±0.10 | +0.20 ±0.11 |

Admitting more serves no more, so those thresholds stayed. Even a ranked pause is harmful among many talkers: it recurs without a gap, and stalls feeds whose sources are never told.

## The pause for voice

`jammed-cameras-voice` has one talker and 12 cameras under a jam of 80%. Its voice share is about 0.9 at 4f563c45.

| Option | Voice, 4 to 6 seeds |
|---|--:|
| A ranked pause only while voice is under 30% of the media's airtime | 0.16 to 0.21 |
| A ranked pause if half of the talkers suffer; under a jam, all feeds for 60 ms times the slowdown | 0.40 to 0.67 |
| **The same, and routing drops video's requests during that total pause** | **0.84 to 0.94** |
| The same with 90 ms | 0.85 to 0.97 |

The first was a wrong guess: a failing talker's repairs inflate its own share, which switches its protection off. The share of talkers that suffer separates one talker under a jam from sixteen in a panic, without a count.
Routed requests and their acknowledgements were 24% of the airtime in the second row.

## Rules that were deleted, and had to return

| Deleted rule | What broke | Now |
|---|---|---|
| Emergency voice yields to alerts | `chaos-920579`: 24 to 42 missed alerts beside an emergency call under a jam of 89% | It yields only on a jammed channel. `muster-all-call` keeps 0.98 (0.81 at 4f563c45). |
| Routine feeds stop at 0.37 beside a jammed pin, and previews yield to it | `pinned`: live share down to 0.50 | One signal for both |
| A stop's backoff ends with the jam | `overload-no-signals`: base share under 0.5 on 4 of 8 seeds | A release in `SourceAdmission` |
| No pause for a poor link | `distant-talker`: stalls of 1.5 s | In the detector |
| Retries at a queue are 4 s apart | A slow viewer's feeds returned together. | The start queue's slot |

Taking every allowance away under a jam, for stops too, refused an emergency beside a pin (`pin-beside-emergency`), and cost `overload` its base share.
A pinned feed no longer pauses for voice. With the old count of 5 late chunks it was then stopped too readily (lowest of 16 seeds: 0.53), so the best feed yields at 9 (0.80; 0.81 on the parent commit, and 0.85 at 4f563c45).
After a change of path, a relay readmitted all feeds at once, which cost 1.2 s of speech in `narrow-handover-speech`; they now return one a second.
That was not the main cause. The relay also restored the wide window from before the handover. Slow start after every change beside voice raised the speech from 0.985 to 0.993 (10 seeds), but cost `handover-feeds` a quarter of its video.
It now applies only if the change took over 1.6 s to recognize, which a pure delay never does: speech 0.992, and no video lost.

## Previews in an overload

With speech on demand and the new gradient, a stopped tile was still blank for about 3 s. Its source knew within 0.3 s, but its previews ranked behind the retries of feeds that had already stopped.
Previews now leave right after pinned feeds, and forwarders drop the parts of a push that its source has withdrawn. The two were measured together, on three of the worst panic nights, once each:

| Seed | Visible of 12 | Served | Worst emergency talker | Failed guards |
|---|---|---|---|---|
| 6 | 6 to 12 | 5 to 6 | 0.83 to 0.88 | 0 to 0 |
| 9 | 7 to 7 | 4 to 3 | 0.83 to 0.85 | 18 to 81 |
| 24 | 2 to 2 | 1 to 1 | 0.31 to 0.61 | 31 to 29 |

## Two faults that the slower tests found

- `RefusedFeedTest`, on real nodes: a routine feed kept its allowance beside an emergency under a jam, and its tile waited for a keyframe for minutes. It now has no tolerance there.
- `CorridorRefusalTest`: a live source was `unreachable` for over 5 s, because slow receivers on the way lost every probe. Taking the viewer's own receive queue as evidence was a wrong guess (1 and 4 of 16 seeds over 5 s, in two variants).
  Counting the source's announcements as contact shortened the longest report of a run from about 3.2 to 2.3 s on average, against the first variant, and one seed of 16 still had 5.4 s. That draft also delayed probes; the final code does not, and was not measured on 16 seeds.

## What is left

[docs/nights.md](../../docs/reference/nights.md#results) has the paired scores of all changes together; the controller was not scored alone on unseen nights. The regression of ordinary night 21039 is [fixed](../bugs/alerts/catch-up-suspends-media.md).

- **60 presses.** Speech grows for 10 s after the tiles have been admitted, and shedding starts only at the overload. Every feed in the area then stalls for about 1 s. Feeds should yield as each talker starts, from its claim.
- **Crowds.** The fourth and fifth emergency have an allowance, so `panic-crush` admits five feeds where three fit. A tolerance share of 0.25 for late voice, in place of 0.6, gained nothing (2 seeds). The expected load of a feed must follow the density.
- **`panic-wall`** serves 9 of 12, where all 12 fit. Five cameras start within 0.1 s, and each reserves a whole tree although only command watches it. Halving every reservation failed more screens (above).
