# A refused viewer gets no preview (rows 19 and 41)

Found by the audit (model-run).

- **Row 41.** A distant viewer gets no preview during a long refusal, [probably](media-misses.md) because some hop has stopped them for voice. `RefusalKnownIssuesTest` shows it.
- **Row 19.** One second of `no_airtime` on an unlimited link was seen once, [probably](media-misses.md) caused by a pin on a loaded host. It has no test. A similar simulation gave `no_airtime` on 1 of 20 seeds, but on a finite radio, where it may be true.
