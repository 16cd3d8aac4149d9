# A refused viewer gets no preview (rows 19 and 41)

Found by the audit (model-run). Both are open.

- **Row 41.** A distant viewer gets no preview during a long refusal. In `regressions/distant-previews`, 27 of 109 refusals of 6 s had none (simulated, seeds 1 to 8), although every camera made seven or eight.
  The jam leaves 15% of the airtime, the busiest radio sees 11% used, and a third of the speech is lost. Previews rank below speech, so serving them all there would invert the loss order. No fix was tried. `RefusalKnownIssuesTest` shows it.
- **Row 19.** One second of `no_airtime` on an unlimited link was seen once, [probably](media-misses.md) caused by a pin on a loaded host. It has no test. A similar simulation gave `no_airtime` on 1 of 20 seeds, but on a finite radio, where it may be true.
