# RTP and evidence

Both are client sessions inside the node process, so they share the camera, the floor and watched feeds with the console, and the
core knows nothing of them. All figures are wall-clock observations of real processes.

## RTP

**Frames, not packets.** Forwarding RTP packets through the mesh would need sequence number and picture ID rewriting at the exit,
and would give browsers a second payload format. The input reassembles whole frames, and the output packetizes with its own counters, so
shed frames leave no gap and any publisher reaches any viewer. The price is that one packet lost before the input costs the frames up to the
next keyframe. That is rare on loopback, so there is no reorder buffer.

**Capture time.** Stamping frames on arrival would make a paused node's socket buffer look fresh on resume. The input uses the RTP
timestamp plus the least delay seen, and accepts a larger delay only after 2 s of steady arrivals. The cost showed in a manual run: a live
720p libvpx encode on an overloaded machine left gaps of about 1.4 s in each group of pictures, presumably because it fell behind real
time. The same settings, encoded beforehand, left none.

**Keyframes.** The first version asked only when a receiver sent PLI. The handheld page makes keyframes only on request and ffmpeg
never asks, so a player that started late would have stayed black. An output now asks after 5 s without one.

**Wrong guesses in the acceptance test.** It first expected 60 consecutive frames with a keyframe interval of 60, which cannot happen:
the mesh pauses enhancement layers for 150 ms after each keyframe. It then assumed that a fixed jamming share leaves only the base
layer, and at 50% all layers flowed. In a simulated chain of four, the enhancement share was 0.90 at 60% jamming, 0.43 at 70% and 0.27 at 80%, and
the base layer failed at 90%. The test now ramps from 70% to 85%. Every decoded picture must be bit-exact throughout.

## Evidence

**A log, not media files.** Writing WebM directly would leave an unfinished file for each feed after a crash, and no place for refusals
and outages. The recorder appends checksummed records to one segment and never reopens it; containers are made at export. A test truncates a segment
at every byte.

**Muxing.** ffmpeg would be a run-time dependency of every command post, so the export has a single-track Matroska writer of its own.
Opus gets a file for each transmission, with concealment packets for missing frames.

**Which feeds.** Watching every live camera would turn a crush of 300 cameras into 300 requests on the approach to command. The recorder takes
pinned feeds and those open on its node, and six more, which is the number of incidents that the mesh must serve.

**Full disk.** On a 12 MiB tmpfs with 11 MiB of filler, writes failed with ENOSPC after 8 s. The node kept running, and resumed by itself when the
filler was deleted 17 s later. The export was one video file with the outage marked. Deleting old recordings automatically was rejected:
they cannot be replaced.
