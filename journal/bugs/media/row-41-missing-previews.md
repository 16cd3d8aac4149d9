# A refused viewer gets no preview (rows 19 and 41)

Found by the audit (model-run). Both are open. Figures are simulated.

- **Row 41.** A distant viewer gets no preview during a long refusal. In `regressions/distant-previews`, 27 of 109 refusals of 6 s had none (seeds 1 to 8), although every camera made seven or eight.
  The jam leaves 15% of the airtime, the busiest radio sees 11% used, and a third of the speech is lost. On a copy of the audit's network at 1.5 Mbps, forwarders stopped previews 232 times in 22 s, in the samples at utilizations of 0.71 to 0.96.
  Previews rank below speech, so serving them all would invert the loss order. Viewers also [dropped their subscription](audit-3-unreachable-without-probe.md) when a refusal lapsed, which is fixed; 5% of the long refusals there still have none.
  Untried: rotate the previews' rank, so that the same ones are not always last. `RefusalKnownIssuesTest` shows it.
- **Row 19.** `no_airtime` appears on the audit's unlimited links. Nodes charge each frame its airtime at 24 Mbps, so those links are not unlimited to them. The copy of the network has two causes:
  - A pin takes the [allowance](../../design/media-misses.md) of all other feeds. A join's keyframes then stop feeds at loads from 0.45 on, and they stay refused, although all three fit without the pin. Leaving them the allowance [freezes the pinned feed](row-19-refusals-after-a-pin.md). `CorridorRefusalTest.refusesFeedsThatFitOnceAnotherIsPinned` expects it.
  - After 1 of 20 pauses of 0.8 s, repairs raised the utilization to 0.68, and a feed was stopped for about a second. On a 24 Mbps radio that reason is true.
