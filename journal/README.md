# Journal

Each entry records one design decision or one bug: the problem, every option that was tried with its numbers, and what failed.
An entry describes the code of its time, and a few older ones name a working commit that a rebase has since removed. [The manual](../docs/README.md) describes today's, and [the known issues](../docs/reference/known-issues.md) list the open bugs.
A rejected design is a patch beside its entry.

## Bugs

A file's name starts with the bug's ID, if it has one. The ID's prefix is not its area: find one with `git ls-files 'journal/bugs/*/known-10-*'`.

| Area | Subject |
|---|---|
| [alerts](bugs/alerts/) | Lost, repeated, reordered or late alerts; the log on failing disks |
| [enrollment](bugs/enrollment/) | Keys, revocation, roster updates, and device and staff lists |
| [evidence](bugs/evidence/) | Recorders, footage, exports and the event report |
| [inputs](bugs/inputs/) | RTP inputs and outputs |
| [lan](bugs/lan/) | A split or one-way LAN, relays that are off it, and bridges |
| [media](bugs/media/) | Video and speech on the radio: admission, refusals, joins and the floor |
| [node](bugs/node/) | The process: its start, memory, interfaces, clock and API server |
| [pages](bugs/pages/) | The handheld, the wall and the phone link |
| [staff](bugs/staff/) | Sign-ins, moves, suspensions and pins |
| [tests](bugs/tests/) | Tests that were wrong, weak or flaky |
| [tools](bugs/tools/) | `doctor`, `fleet`, other commands and the reference client |
| [uplinks](bugs/uplinks/) | Media on narrow, slow or changing cells; relays |

## Design

### Airtime and overload

- [flow-controller](design/flow-controller.md): One owner for airtime.
- [speech-margin](design/speech-margin.md): Speech in a panic: cheaper forwarding, and feeds that yield in time.
- [first-camera-rank](design/first-camera-rank.md): An incident's first camera before further angles. Not merged.
- [allocator](design/allocator.md): One allocator for airtime. Its deciding classes are superseded by [flow-controller](design/flow-controller.md).
- [reservation](design/reservation.md): Admission by reservation. Its deciding classes are superseded by [flow-controller](design/flow-controller.md).
- [termination](design/termination.md): Terminating flows on what happens, not on a prediction. Its deciding classes are superseded by [flow-controller](design/flow-controller.md).
- [command-admission](design/command-admission.md): Admission at command.
- [duplicates-and-margins](design/duplicates-and-margins.md): Duplicates on the path, and margins in admission.
- [capacity-estimate](design/capacity-estimate.md): Estimating a neighborhood's capacity.
- [channel-load](design/channel-load.md): Measuring the channel's load.
- [shedding](design/shedding.md): Shedding under jamming.
- [receiver-bottleneck](design/receiver-bottleneck.md): A bottleneck at the receiver.
- [shared-cells](design/shared-cells.md): Feeds that share a weak cell.
- [cell-offload](design/cell-offload.md): Feeds that the radio refuses take a choked cell.
- [media-preemption](design/media-preemption.md): Media yields to overdue alerts.
- [background-airtime](design/background-airtime.md): Background airtime.
- [dense-collapse](design/dense-collapse.md): Congestion collapse in dense crowds.

### Video and voice

- [credit-tree](design/credit-tree.md): The credit tree.
- [media-tree](design/media-tree.md): Fan-out to guards. For video, superseded by [credit-tree](design/credit-tree.md).
- [anypath](design/anypath.md): Anypath forwarding to command.
- [command-path](design/command-path.md): The path to command.
- [custody-on-a-fading-radio](design/custody-on-a-fading-radio.md): Custody transfer on a fading radio.
- [recovery-after-a-break](design/recovery-after-a-break.md): Recovery of the path to command after a break.
- [dead-ends](design/dead-ends.md): Freezes at command after a break.
- [split-command](design/split-command.md): Screens that share no LAN.
- [distant-viewers](design/distant-viewers.md): Distant viewers, large keyframes and request storms.
- [join-time](design/join-time.md): The slowest joins.
- [keyframe-path](design/keyframe-path.md): Keyframes as recoded generations.
- [overlapping-code](design/overlapping-code.md): Fewer transmissions in trees and on the path.
- [keyframe-storms](design/keyframe-storms.md): Keyframe storms.
- [media-age-and-floor](design/media-age-and-floor.md): Frame age and floor control.
- [media-misses](design/media-misses.md): Media limits that 577b671 missed.
- [speech-on-demand](design/speech-on-demand.md): Speech goes to command only on demand.
- [private-media](design/private-media.md): Keys for private media.
- [pins](design/pins.md): Merging pins.
- [pins-as-assignments](design/pins-as-assignments.md): Pins in the assignment table. Built, and not merged.
- [preview-api](design/preview-api.md): Previews between the node and its clients.
- [crowd-forwarding](design/crowd-forwarding.md): Forwarding to command in a crowd.
- [evacuation](design/evacuation.md): Where an evacuation's airtime goes, and routing and trees in a moving crowd.

### Links and routing

- [link-mode](design/link-mode.md): The Wi-Fi link mode.
- [link-quality](design/link-quality.md): Link quality without signal strength.
- [fading-links](design/fading-links.md): Links and the backbone on a fading radio.
- [bounded-tables](design/bounded-tables.md): Bounds that starved a device.
- [relay-set-and-flooding](design/relay-set-and-flooding.md): Relay set and flooding.
- [multipoint-relays](design/multipoint-relays.md): Multipoint relays against the backbone.
- [campus](design/campus.md): Age, roll call and routes for 10,000 devices.
- [link-state-and-unicast](design/link-state-and-unicast.md): Link state and unicast.
- [unicast-under-load](design/unicast-under-load.md): Unicast under load and in a surge.
- [uplinks](design/uplinks.md): Uplinks and bridges.
- [command-gradient](design/command-gradient.md): Rounds of the command gradient.

### Alerts

- [alert-log](design/alert-log.md): The alert log.
- [alert-repair](design/alert-repair.md): Repairing what the flood missed.
- [alert-gossip](design/alert-gossip.md): Gossip on a congested channel, and media that yields only to a real lag.
- [alert-near-misses](design/alert-near-misses.md): Near misses of the alert deadline.
- [alert-urgency-and-disks](design/alert-urgency-and-disks.md): Emergencies behind backlogs, and disks that fail.
- [jammed-crowds](design/jammed-crowds.md): Alerts in a jammed crowd.
- [crowded-room-alerts](design/crowded-room-alerts.md): A roll call in one room.
- [choked-islands](design/choked-islands.md): Chaos seeds 7499 and 903101.
- [confirmation-aggregation](design/confirmation-aggregation.md): Aggregating an order's confirmations.

### People, pages and evidence

- [people-and-devices](design/people-and-devices.md): People are not devices.
- [durable-assignments](design/durable-assignments.md): Assignments across crashes, disk faults and absences.
- [revocation](design/revocation.md): Revoking a device.
- [incidents](design/incidents.md): Incidents.
- [responders-talkgroup](design/responders-talkgroup.md): The responders' talkgroup.
- [location](design/location.md): Locating guards from the mesh.
- [console](design/console.md): The console. Continued in [console-redesign](design/console-redesign.md).
- [console-redesign](design/console-redesign.md): Rebuilding the console around items and open state.
- [truthful-pages](design/truthful-pages.md): Pages that claim only what is known.
- [browser-video](design/browser-video.md): A 300 kbps base layer from a browser.
- [browser-voice](design/browser-voice.md): Mouth-to-ear delay in the browser.
- [console-clock](design/console-clock.md): One clock for the console.
- [replay](design/replay.md): Replay of the last transmissions.
- [phone-kit](design/phone-kit.md): A phone as a node's display.
- [headset](design/headset.md): A headset beside the page, and its playout.
- [radio-patch](design/radio-patch.md): Patching talkgroups to radios.
- [rtp-and-evidence](design/rtp-and-evidence.md): RTP and evidence.
- [rtp-inputs](design/rtp-inputs.md): RTP inputs trust the bitstream, and report every discard.
- [rtsp](design/rtsp.md): RTSP in and out, and fixed cameras without enrollment.
- [sharing-and-observers](design/sharing-and-observers.md): Sharing an incident with a TAK server, and the observer role.
- [order-photos](design/order-photos.md): A photo for every guard.
- [footage-upload](design/footage-upload.md): Footage upload and honest exports.
- [evidence-losses](design/evidence-losses.md): Losses and wrong answers in footage, recordings and exports.
- [event-report](design/event-report.md): The event report.

### The node and its tools

- [node-process](design/node-process.md): The node process.
- [node-cost](design/node-cost.md): A node's CPU and memory. Continued in [node-latency](design/node-latency.md).
- [node-latency](design/node-latency.md): Why processes are slower than the simulator, and idle CPU.
- [node-on-a-battery](design/node-on-a-battery.md): A node without the optimizing compiler, a shorter warm-up, and why fewer wake-ups gain little.
- [node-inputs](design/node-inputs.md): Clients and cameras that misbehave.
- [restarts-and-cold-code](design/restarts-and-cold-code.md): Restarts, and the regression from 0.3.0.
- [fleet](design/fleet.md): The fleet at a glance.
- [coverage-planning](design/coverage-planning.md): Planning coverage, and fixed radios.
- [capacity-plan](design/capacity-plan.md): Planning capacity by simulation.

### Simulation and testing

- [network-model](design/network-model.md): The network model: exact and cheap.
- [field-radio](design/field-radio.md): The field radio.
- [simulator-speed](design/simulator-speed.md): Simulator speed.
- [cheap-nights](design/cheap-nights.md): Cheaper nights.
- [scripted-clients](design/scripted-clients.md): One client for the simulator and for real processes.
- [scenario-actions](design/scenario-actions.md): Scenario actions for what the pages do.
- [real-time-emulator](design/real-time-emulator.md): Running the venue as real processes.
- [distributed-medium](design/distributed-medium.md): Deciding the medium on every host.
- [crisis-on-processes](design/crisis-on-processes.md): What saturates an emulator host in a crisis, and the full-size runs.
- [field-hosts](design/field-hosts.md): The field profile on many hosts.
- [checker](design/checker.md): The promise checker.
- [run-reports](design/run-reports.md): Explaining a run.
- [chaos](design/chaos.md): Chaos: finding counterexamples to the promises.
- [chaos-records](design/chaos-records.md): Chaos for sign-ins, suspensions and footage.
- [independent-check](design/independent-check.md): The independent check.
- [mutation-testing](design/mutation-testing.md): Direct tests of the media policies, checked by mutation.
- [fast-ci](design/fast-ci.md): A fast CI that survives a redesign.
- [manual](design/manual.md): A manual for a newcomer.
- [repeated-jobs](design/repeated-jobs.md): One implementation for each repeated job.

### Measurements

- [where-the-time-goes](design/where-the-time-goes.md): Where the time goes in the main job.
- [whole-venue-processes](design/whole-venue-processes.md): The whole venue as real processes.
- [remaining-goals](design/remaining-goals.md): Limits and goals that are still missed.
- [baseline-v0.1.0](design/baseline-v0.1.0.md): Baseline: v0.1.0.
- [field-baseline](design/field-baseline.md): The field baseline.
- [baselines](design/baselines.md): Baselines.
- [odmrp](design/odmrp.md): ODMRP with hop-by-hop repair.
- [earlier-figures](design/earlier-figures.md): Figures of earlier builds, which the manual once had.
