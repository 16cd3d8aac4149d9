# What a refused viewer is told and shown (known-13, rows 19 and 41)

Found by the reproduction on node processes (`stale-no-airtime-reason`, `stale-not-publishing-reason`) and by the audit, both model-run. All are open, and no fix was tried.

- **known-13.** `no_airtime` stays for about 12 s after the camera's device dies, because `Grant.announcedRefusal` lasts until the stream expires, and a refused viewer sends no probes.
  `not_publishing` stays for up to 5 s (`Viewer.REPLY_LIFETIME_US`). A probe that an overload loses would give a false `unreachable` instead.
- **Row 41.** A distant viewer gets no preview during a long refusal, [probably](media-misses.md) because some hop has stopped them for voice.
- **Row 19.** One second of `no_airtime` on an unlimited link was seen once, [probably](media-misses.md) caused by a pin on a loaded host. It has no test. A similar simulation gave `no_airtime` on 1 of 20 seeds, but on a finite radio, where it may be true.

`RefusalKnownIssuesTest` shows the stale `no_airtime` and row 41.
