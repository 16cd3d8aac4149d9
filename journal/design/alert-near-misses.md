# Near misses of the alert deadline

All times are simulated. The **wait** of a run is the longest time for which a connected device lacked a saved alert, or a sender its receipts.

## Problem and method

At f3445ac, 14 of 5,000 chaos seeds failed, 10 of them by a late alert or save. At 2bbb3c2 I recorded the wait of 935 consecutive seeds from 7000000: 19 exceeded 3 s,
5 exceeded 4 s, and 2 failed. Of the next 1,664 seeds with at most 130 devices, 16 exceeded 3 s and 2 failed.

The tail belongs to the scenario. Run again with other simulation seeds, a slow scenario fails about one time in five, so each serves as a benchmark. I expected one
or two dominant causes, but almost every traced scenario had its own.

## Changes

| Seed | Cause | Change |
|---|---|---|
| 7000250 | A sender with a full disk routed seven queries in a row that reached no screen. | Flood the query from the third attempt, and flood the receipt. |
| 7000339 | A node accepted flooded alerts from an unverified neighbor, but dropped the flooded suspension that they wait for. It could not fetch over that one-way link. | Accept such a flood. Repeat a new suspension in three beacons, at about 80 bytes each. |
| 7002777 | A cell fell from 26 Mbps to 286 kbps, and guards sent it 140 to 630 kB/s of video for 4 s, the feedback timeout of a fast path. | Probe every 250 ms during video, and stop once the path is down or after 1.5 s. |
| 921099 | Replies took over the 100 ms timeout, so fetches shrank to one to four records. The tunnel also heard no digest of the room for 2.5 s. | A duplicate reply undoes the timeout's effects. The holder unicasts its digest. |
| 7000742 | After a lost broadcast, a repair crossed a tunnel by digest and fetch, at 120 ms a hop. | With few neighbors, an equal digest counts as demand. In the test's file of 50 guards, 14 fetch instead of 31. |
| 7100118 | A bridge's first summary overtook the probe that makes it a bridge, and was ignored. | Push on the digest until a summary arrives. |
| 7000842 | A relay without a screen asked one guard, which need not be a bridge and had no neighbor to ask. | Ask two bridges. |
| 7001076 | A device asked a recovering screen only every 4 s. | The screen answers the pending queries when it has settled. |
| 33306 | A corrupt snapshot signed out a device that never had a holder, which ended its move. | A marker records that it never had one. |
| 7300107 | A room's summary requests took every reply token of the only holder, which answered none of 240 fetches. The next row's change probably made this likelier. | Separate budgets, with the same total rate. |
| | A difference of assignments showed only in every eighth beacon. | Every beacon has the digest while a neighbor differs. |

## Results

Mean wait in ms, and failed runs. These scenarios guided the changes, so they overstate the gain. The last column also has three commits to video. Only the first and the
third row differ by more than the noise of so few runs.

| Scenario | Kind | Before | After |
|---|---|---|---|
| 7000250 | Full disk | 2,622; 1 of 6 | 905; 0 of 7 |
| 7000842 | Nine bridges in a choked cell | 2,592; 3 of 12 | 2,451; 2 of 12 |
| 7002777 | A cell that loses its capacity | 4,005; 2 of 12 | 3,184; 0 of 12 |
| 7000059 | 186 records from one island to another | 4,546; 1 of 6 | 5,076; 2 of 6 |
| 921099 | A tunnel behind a jammed room | 4,191; 3 of 14 | 3,567; 1 of 15 |
| 7000282 | 88% jam, few neighbors | 4,388; 7 of 24 | 4,251; 3 of 24 |
| 7001015 | 90% jam | 3,578; 2 of 24 | 3,402; 2 of 24 |
| 920579 | 23 empty disks under three jams | 4,396; 1 of 14 | 4,617; 4 of 15 |
| 7002735 | A room boots in a jam, during a roll call | 4,759; 4 of 12 | 5,146; 5 of 12 |

Only the push on a digest was measured by itself. Its first version lowered the mean of eight scenarios with choked cells from 3,400 to 3,161 ms, and their failures from 10 to 6
of 112. It also pushed at equal counts and kept the digest as the peer's summary, which failed `BridgeRepairTest`. The kept version gives 2,879 ms on 7100118, from 3,564.

An ordinary night costs no more: `sector-field.yaml`, seed 1, has 19 fetches and 68 pushes instead of 21 and 70, and a busy share of 0.132 instead of 0.134.

`overload.yaml` misses a required limit on 24 of 60 seeds, against 20 before, and `overload-no-signals.yaml` on 37 against 33. Seed 1 of the former is now among them: its talker is
refused for 2 s of the 96% jam, which no other seed shows.

## Rejected

| Option | Result |
|---|---|
| Count neighbors that expired during a jam, for beacons, pacing and the access class | 4,013 instead of 4,248 ms over 88 runs of five jams, and better in each. It changes the pacing of media too, and voice in `overload.yaml` was 0.894 instead of about 0.90. Worth a second look. |
| Back off fetches and broadcast receipt requests after timeouts among 24 or more recent neighbors | 7002735 fell from about 5,200 to 4,391 ms, but 2004024 was slower on seven of nine seeds. Limited to nodes that hear no digest, it gained nothing. |
| Move gaps from silent sources to a new one | No visible gain on 2004024. |
| Gossip turns of 1.3, 5, 6 or 12 ms a holder instead of 2.5 | No gain on 920579, 7002735 or 2003830. |
| A bridge's confirmation timeout of 1.3 s; search and election delays of 100 ms | 3,219 and 3,285 instead of 3,161 ms. |
| An isolation timeout of 700 instead of 900 ms | 3,038 ms, with no fewer failures. |

## The checker

`alert_missed` counted a device as a holder from its show until its disk was replaced. In seed 7004825, device 30's disk was full from 9.165 s, it showed an alert from memory at 9.183 s,
and it crashed at 9.675 s. Such a device now stops being a holder at the crash, if its disk was full from the show until then. It counts again after 5 s of contact with a holder.
My first rule, any contact, still gave a false report there, after a contact of 0.3 s.

## What is left

Of 628 fresh seeds from 7300000, run before the fix of 7300107, 4 failed and 12 waited over 3 s. **That shows no gain over the start.** The other three failures:

- 7300505, `alert_order`: a sender crashed 0.7 s after its full disk was freed, and lost an alert from memory. Much later a device catching up got the next boot's first record
  ahead of its merge, and showed the lost alert second, marked `late`. Its peer was catching up too, and put the merge last because that still lacked a predecessor. Fixed: such a merge goes first.
- 7300227, `alert_not_saved`: a one-way partition leaves a sender five of its 225 neighbors, and its requests name random addressees. It needs a request that any receiver answers.
- 7300360, `alert_missed` by 1 s: not traced.

**No remaining miss is explained by the bytes.**

| Scenario | Records | One copy takes | Available in 5 s |
|---|---|---|---|
| 2003830 | 56 kB | 75 ms at 6 Mbps | About 1.2 s |
| 920579 | About 20 kB | 13 ms at 12 Mbps | About 0.1 s, if the three jams' free shares multiply |
| 7000059 | 26 kB | 0.7 s at 297 kbps | 5 s, of which the search, the election and the summary take 1.7 s |

- In 2003830, gossip offers 2.5 MB in 4 s, over three times the free airtime, and one traced device receives an eighth of the bundles. Longer turns did not help, so the choice of records may be the limit.
- In 7002735 the radios report no busy time, and a node that receives almost nothing estimates an idle channel. Its table shrinks from 51 neighbors to 1, and it retries unicasts at full rate.
- In 7100318 a device in a jammed room lacks old records during a roll call, and its filters are 4 to 8 s apart.
- In 2004024 two crowds share one unverified link, over which about one digest in 9 s arrives. The longest wait was 13 s.
- A device that a watermark lists waits 4.5 s for its suspension, which leaves 0.5 s for the alert's own path (7001238).

## Silent neighbors and open receipt requests

At 1c61f5c, 2 of 872 seeds from 8100000 failed. Traces of every message gave two causes with a structural fix:

- **A jam that the node cannot measure.** In 7002735 a device received 11 digests in 5.5 s, estimated an idle channel, and sent 68 unicast requests, as did its room.
  `SilenceDetector` treats the silence of most recent neighbors as a crowd. It affects only alerts. The table below is of a first version that also suspended media, which froze video for 5.7 s after 20 of 30 devices crashed. On two simulation seeds, the kept version gives 4,118 ms and 10 of 38 failed, from 5,204 ms and 20.
- **Addressees that cannot hear the sender** (7300227, 8001924). From the second attempt, any receiver answers.

The two were measured together, against 701b2de, on four simulation seeds of 19 hard scenarios. These guided the changes, so they overstate the gain.

| Scenario | Mean wait in ms; failed runs, before | After |
|---|---|---|
| All | 4,987; 34 of 76 | 3,968; 21 of 76 |
| 7002735 | 7,600; 4 | 3,725; 0 |
| 7300227 | 6,700; 4 | 1,016; 0 |
| 8001924 | 7,150; 3 | 2,975; 1 |
| 8000133 | 5,485; 3 | 3,701; 1 |
| 7100318 | 6,527; 4 | 4,590; 2 |
| 920057 | 3,818; 1 | 3,315; 0 |
| 7300360 | 4,364; 2 | 5,158; 3 |
| 8001312 | 4,549; 2 | 4,895; 3 |
| 7002090 | 2,999; 0 | 3,469; 1 |
| 920579 | 4,497; 0 | 4,727; 1 |

What the traces of the remaining misses show. No fix has confirmed these as causes, and none is a proof from the bytes.

| Scenario | Observation |
|---|---|
| 8100242 | In an 88% jam of 297 devices, 24,320 flood copies go to uplinks and 16,623 to the radio, although gossip should replace the flood. |
| 8100562 | In an 80% jam, 7,850 flooded feed requests and 6,337 link state unicasts are queued. The sender hears one reply to 20 requests. |
| 7002090 | After 286 devices restart in a jam: 8,621 link state unicasts, 5,284 joins and 4,457 suspension fetches, which have no backoff. |
| 8001312, 7300360 | Video continues in the venue, and the jammed device receives 8 and 17 bundles in 4 s. |
| 920579, 2001031, 2003830 | Gossip offers 1 to 4.7 MB in 4 to 6 s of a heavy jam. 2003830 waited 14 s for saves before the changes, and was not run after them. |
| 8100107 | A sender with a full disk needs a screen's receipt across jams, and its 8 routed queries get none. |
| 8001953 | Full disks and restarts erased a suspension but for its marker. The guard stays locked until a screen confirms its table; six routed queries got no confirmation. |

## False late marks

`ChainMerger` released a boot's first records without a merge after six unanswered queries, so a longer timeout would still be a race. It now waits for a reply while a
neighbor has a longer log, and changes to other verified neighbors. Urgent records, uplinks and congested channels keep the timeout, and so can still get a needless mark.

## Two campaigns of 5,000 seeds

At 90edb31, 8 seeds from 9000000 failed, all on deadlines: 9000239, 9002030, 9002140, 9002315, 9003199, 9004107, 9004450 and 9004720. That is no significant gain over 4 of 2,000.
The [next campaign](../../docs/reference/guarantees.md#chaos), with the same alert code, also found two reorderings and two leaks to a suspended device. Their events were read, but their causes in the code are not traced,
and they were not replayed on the code before this entry's last changes.
