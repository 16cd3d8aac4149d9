# All feeds break up behind a slow receiver

Found by the reproduction on node processes (`video-collapse-behind-slow-receiver`, model-run). At 800 kbps two of three base layers fit, and none is served.

Open, and no further fix was tried. Admission meters only airtime, which a [receiver's limit](receiver-bottleneck.md) does not show. `LossOrderKnownIssuesTest` shows it with `slow-receiver`.
