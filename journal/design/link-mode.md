# The Wi-Fi link mode

## Problem

0.3.0 sent UDP over IBSS. Linux keeps 128 IBSS stations, each until 60 s of silence, and drops all data from any further sender. The requirement's
"20 to 60 neighbors" counts usable links. A station entry needs only one frame.

`SenderCountBenchmark` counts distinct senders in the first simulated 60 s of `idle-field.yaml` (seed 1, 2,404 radios, 0.3.0's beacon rate):

| Median | p99 | Maximum | Over 32 | Over 128 | Over 255 |
|---:|---:|---:|---:|---:|---:|
| 195 | 269 | 276 | 100% | 75% | 6% |

802.11's own beacons, which the model omits, would add to it. 802.11s cannot be set above 255 peers, so it fails too.

## Options

`tools/hwsim/compare_modes.py`, on Debian's Linux 6.1.197 and 6.12.124. Both agree unless a cell says otherwise.

| | IBSS | 802.11s | 802.11s, 255 peers | Passive monitor | Active monitor | Both monitors (shipped) |
|---|---|---|---|---|---|---|
| Senders heard of 400 | 128 | | | 400 | 6.1: 400; 6.12: **0** | 400 |
| Of 39 radios, those that got a broadcast | | 32 | 39 | | | |
| Peering frames among 40 radios | | 2,196 (6.12) | 3,120 | | | |
| Of 8 frames between two radios | 8 | 8 | 8 | 6.1: **0**; 6.12: 8 | 8 | 8 |
| Queues of VO, VI, BE, BK broadcasts | all BE | all BE | all BE | own | own | own |
| AIFSN/CWmin given to the driver | 2/15 for all | 2/3, 2/7, 3/15, 7/15 | the same | none | none | none |
| Unicast acknowledged | yes | yes | yes | **no** | yes | yes |
| Unicast attempts | 16 to 20 | 20 | 20 | 7 | 7 | 7 |
| Beacons a second, each radio | 10 (hwsim cancels none) | 1 | 1 | 0 | 0 | 0 |

Injection is the only mode without a limit. Its costs are `CAP_NET_RAW` and a short list of drivers; a phone's built-in radio usually cannot inject.
UDP therefore stays, and the node chooses by the interface's link type, so 0.3.0's bundles need no new key.

Not built: injection beside an IBSS interface, which would acknowledge unicast on drivers without an active monitor. It brings back the beacons.
Try it first if the hardware choice is too narrow.

## Failures and wrong guesses

- **An active monitor alone stays on 2412 MHz on 6.12.** `iw set freq` succeeds, and nl80211 reports 5180. All radios were equally wrong, so frames arrived and `doctor`
  passed. Only an IBSS receiver that heard 0 of 400 showed it. Just a passive monitor creates the virtual interface that holds the channel, so `radio setup`
  adds one. The test now checks the frequency of every transmitted frame.
- **That fix broke 6.1:** frames at 24 Mbps vanished, and those at 6 Mbps arrived. We infer that the virtual interface keeps the band on which it came up, where 24 Mbps has an index
  that 5 GHz lacks. Cycling the passive monitor after setting the channel works on both kernels.
- `iw set power_save off` is refused in IBSS, so the set-up passes through managed mode.
- A packet socket applies the MTU to the radiotap and 802.11 headers too, so a full datagram needs more than 1,500.
- A class-data archive was expected to halve each command's start-up in the guest. It saved 17% on the host (0.66 to 0.55 s), and was removed.

## Signals

JNA makes the native calls. Java 17 has no stable foreign-function API, and Netty's epoll transport would have tied the whole event loop to Linux.
`jdk.nio.Channels` puts the packet socket in the existing selector; a reader thread would double the wake-ups.

- **Queue length.** `SIOCOUTQ` gives kernel memory, not frames. `SocketBacklog` learns each size's memory from the increase across a send. Counting transmit-status
  frames would be exact, but wakes the node for each one, and drifts for good if a driver loses one. The test holds frames in hwsim's queue and compares the counts.
- **Busy time.** A survey can wait for firmware, so it runs on its own thread. hwsim has values only after a scan, so the test shows the parsing and no more.

| Cost | Result |
|---|---|
| A node that receives 160 undecodable frames a second from a TAP device; wall clock, 40 s periods, loaded 32-core host | UDP 0.76% to 0.96% of a core (6 periods) and 82 MB; injection 0.81% to 1.23% (9 periods) and 84 MB |
| The sampler thread, with hwsim's 113 surveyed channels; guest time at 1 ns an instruction, C1 only | 0.56% |

So injection adds about 0.2 points, and the sampler more on a driver with a survey. **An idle node on a real radio is not shown to be under 1%.** Next: sample slower
while the node carries no media, once the emulator does the same.

## Unicast blocking broadcasts

One socket held both, and ARP-pending unicast filled it. Broadcasts now leave through the socket that is bound to the broadcast address. `AbsentNeighborTest` fills the unicast
buffer, and then 20 of 20 broadcasts arrive, against 0 with one socket. On a LAN, three absent screens can still delay *unicast* to others for up to 3 s; `radio setup --mode ibss` shortens the ARP queue to prevent that on the radio.

## The test in CI

QEMU runs with `-icount`, so deadlines are in instructions, and the test cannot fail because the host is slow. The price is one emulated CPU: 7 to 12 minutes of one core on a host with a load average of 30 to 80, most of it starting JVMs.
