# A 300 kbps base layer from a browser

## Problem

The mesh is sized for 720p at 1.2 Mbps, of which the base layer is 300 kbps, and for keyframes of about 14 kB: the base is
what must cross the venue under load, and a keyframe is what every join waits for. WebCodecs takes one bitrate and splits it
itself. It gives the base half, and its keyframes reach 57 kB.

## Options

Headless Chromium 156, software encoders, `L1T3`, 300 frames of 720p at 30 frames a second, with a keyframe every 2 s. `hall` is
soft handheld footage with fast motion, and `park` is sharp and detailed (`sav_000001.mp4` and `05_default_juggle.mp4` from the
repository facebookresearch/sam2). PSNR is luma, in dB, over the base layer's frames. Times are wall-clock, on a shared 32-core
machine. One run each.

| Option | hall kbps by layer | park kbps by layer | Largest keyframe kB, hall / park | Base PSNR, hall / park | Median encode ms |
|---|---|---|---|---|---|
| VP8, constant 1,200 kbps | 605/273/561 | 643/180/319 | 40 / 57 | 34.3 / 30.0 | 5-6 |
| VP9, constant 1,200 kbps | 607/238/367 | 607/228/360 | 29 / 45 | 34.2 / 30.0 | 6-7 |
| VP9, constant 600 kbps | 360/209/360 | 358/102/159 | 18 / 21 | 31.9 / 28.1 | 4-6 |
| VP9, shorter `duration` on base frames | 607/238/367 | 607/228/360 | 29 / 45 | 34.2 / 30.0 | 5-6 |
| VP9, `configure` with another bitrate before each frame | 506/232/420 | 571/212/408 | 18 / 21 | 33.6 / 29.5 | 6-8 |
| VP8 or H.264, quantizer for each frame | not supported | | | | |
| **VP9, quantizer for each frame** | **302/301/601** | **304/307/602** | **17 / 15** | 31.1 / 27.4 | 6-7 |
| AV1, quantizer for each frame | 302/301/603 | 331/312/604 | 18 / 15 | 33.0 / 28.9 | 5-7 |

The quantizer rows use `bitrateMode: "quantizer"` and a controller for each layer (`media/rate-controller.js`): a step
proportional to the logarithm of size over target, with the layer's excess repaid over a second. Keyframes are charged to the base.

## Wrong guesses

- I expected frame durations to steer the encoder's budget. With `framerate` set, the output was identical to the byte count.
- Reconfiguring for each frame shrinks keyframes, but the base stays above 500 kbps.
- I first used quantizers of 0 to 63, libvpx's range. This Chromium takes the bitstream's 0 to 255, so the controller saturated at 5 to
  11 Mbps, with keyframes of up to 283 kB. A browser that takes only 0 to 63 has not been tested.

## Decision

VP9 with a quantizer for each frame. It costs 3 dB against the browser's own split, which is the price of halving the base.
In the running system, `LatencyBenchmark` measured 301/301/602 kbps leaving the page.

AV1 is 1.5 to 1.9 dB better at the same rates and the same encoding time. It is behind `?codec=av1`, because the RTP output has
no AV1 payload format, and handheld feeds should reach a video management system by default.

## The demo clip

The demo cannot encode, yet must answer keyframe requests. A keyframe variant of every base frame would not work: the frames after it
were predicted from a different picture. The clip is three closed two-second groups (824 kB, VP8, 273/268/554 kbps), and a request skips
to the next group. The picture jumps by less than two seconds. Its base layer decodes to the same frame hashes with and without the other
layers.
