# RTSP in and out

## Problem

A venue's video system could get a guard's feed only as a permanent RTP output with a handwritten SDP, in VP9. A fixed camera needed an enrolled node of its own, and had no Watch button until that node sent an alert.
The targets were a first picture within 1 s, 32 outputs without transcoding, and no delay from a stalled client. [The manual](../../docs/operating/rtsp.md#measurements) has the results.

## A fixed camera's identity

The protocol had one camera for each device, named by the 16-bit device ID.

| Option | Verdict |
|---|---|
| One node in the gateway for each camera | Each needs keys and a roster entry, and beacons on the LAN. The goal was a camera without enrollment. |
| Spare device IDs, with a table from camera to host | Every forwarder routes requests and branches to the source, so every node needs the table. That is new replicated state, with conflicts between gateways. |
| **Device ID plus a camera number** | Routing takes the low 16 bits, and needs no table. Chosen. |

The number travels in the stream ID, so that a symbol names its feed without an announcement. A wider ID would have cost every symbol a byte. The unused combination of the voice and preview bits would have made a camera's preview stream
equal to its video stream. The ID therefore gives up one bit of its boot tag as a flag, and a camera's ID 8 more, which it recovers by starting its counter at a random offset. Requests and replies grow only for cameras, so other scenarios send the same bytes.

Names are soft state on the LAN, like a screen's interests. A guard needs no list, because the order's text has the name. The alert log would have kept a removed camera until it expired.

**Demand.** A source infers viewers from its children and from command's demands. A screen's feed has neither if its viewers are behind another screen's radio, so each viewer of a fixed camera repeats the existing probe every 3 s, and neighbors suppress each other's.

**Admission.** At first a camera counted in `VenueFeeds` like a guard's. A wall that opened cameras on the LAN then reserved radio headroom and paused enhancement in the whole venue, without sending a byte on the radio.
They also counted as a crowd of starting cameras, so a guard who went live within 1.5 s sent no first keyframe to command unasked.
They are now left out of both. A camera that guards watch still shows in the meters, and is shed by its rank.

**Always encode again.** Passing a camera's H.264 through would save CPU, but it has no layers to shed, its bit rate is the installer's choice, and a camera ignores keyframe requests: at a keyframe interval of 2 to 4 s, most joins miss the cache.
One path through ffmpeg also takes H.265 and MJPEG. This also made the node's depacketizers unnecessary here.

**Credentials.** A URL on ffmpeg's command line is readable by every local user, so it goes in as an `ffconcat` script on a pipe. ffmpeg quotes the URL in its errors (`Impossible to open ...`), and cameras also take passwords in the path or query.
Redaction would have to know every form. Only the messages that consist of ffmpeg's own words are passed on.

## The server

Netty has the RTSP codec, and the node has the packetizers, so MediaMTX as a required sidecar would have added a process and a second configuration, and could not have known which emergency a path shows.

- **Framing of the transcoder's output.** Raw H.264 shows a picture's end only when the next starts, which is one frame of delay, and 133 ms on a feed that is shed to its base layer. FLV has lengths and timestamps.
- **A late client.** Repeating `watch` would restart every client of the feed. The gateway keeps the pictures since the last keyframe while that is live, and otherwise uses the new `request_keyframe`.
- **No video.** A refusal would make a video system poll `/emergency/N` at its own slow interval, and silence leaves a frozen picture on its screen. The stream continues with a placeholder, which this command made:

  ```sh
  ffmpeg -f lavfi -i "color=0x303030:s=640x360,drawtext=text=No video:fontcolor=white:fontsize=48:x=(w-tw)/2:y=(h-th)/2" \
    -frames 2 -r 5 -g 1 -qp 34 -profile:v baseline -bsf:v filter_units=remove_types=6 no-video.h264
  ```

## Found by an independent test

- Routine streams held every transcoder while an emergency path showed "No video". Transcoders now follow a rank.
- A transcoder that hung was never replaced. It now has a timeout.
- The YAML parser's errors quoted a password that a missing space or a comma had turned into a key. The gateway's file is now read in a mode that quotes no such text.
- A camera that stopped answering was reported as too large, because ffmpeg releases its last frames at its timeout, and they are late.

## Not done

32 outputs of 32 different feeds are not shown. With `-Dfeeds=32 -Dkbps=300` on two cores, the benchmark delivered 3 to 16% of the frames and was stopped after 200 s.
The gateway used 3% of a core, so the likely limit is the one JVM in which 33 nodes each receive every feed on the LAN. It needs more cores.

Audio, RTSP over TLS or UDP, ONVIF discovery, and pins or stills of fixed cameras. No scenario action publishes a fixed camera, so its fan-out is tested on a chain of nodes, and not in a simulated crowd.
