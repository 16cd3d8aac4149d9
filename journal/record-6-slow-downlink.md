# A slow downlink ignores rank (record-6, record-7)

Found by the independent test of a recorded load (model-run), on node processes. With three feeds on an 800 kbps downlink, a tenth of the all-call is lost (`downlink-loss-order`), and the pinned feed breaks while none is refused (`downlink-pin`).

Open, and no fix was tried. By the code, `ForwardingEngine.tryChargeUplink` drops single chunks and never a whole feed, and a keyframe is charged as one chunk, so keyframes fill the cell's queue.
`LossOrderKnownIssuesTest` shows them with `downlink-all-call` (0.91 to 0.94 of the speech) and `downlink-pin` (no feed served).
