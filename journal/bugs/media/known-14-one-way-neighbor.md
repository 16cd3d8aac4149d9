# A neighbor that heard nothing stopped video with `no_airtime`

- **Found by:** The audit (row 18), and the reproduction on node processes (`no-airtime-from-one-way-neighbor`), both model-run.
- **Symptom:** Five feeds between well-connected devices froze for 1 to 2 s with `no_airtime`, on a channel that was 35% busy.
- **Cause:** `MediaPreemption` blamed a neighbor's lag on media until that neighbor's link report dropped this node. That takes several beacon intervals, and an idle guard's interval is up to 1.4 s.
- **Fix:** Below saturation, a neighbor's lag counts only if its own utilization is over 40%, or the channel is collapsed. The utilization of a device that hears nothing falls at once. A device that does hear notices its own lag, and sends the notice itself.
- **Other attempts:** Six devices did not show the bug, because they skip no beacons. A threshold of 60% on either end's load would have left it under a jam of 55%. Counting the neighbor's fetches as proof was not built: a device that is cut off during a fetch keeps repeating it.
- **Result:** Nine simulated devices under jams of 35% and 55%: video was suspended on 30 and 29 of 30 seeds, and is on none.
- **Cost:** Under a light load, a suspension starts up to one digest later. A group that hears none of the others, and loads its own channel to over 40%, still counts until its reports arrive.
- **Test:** `MediaPreemptionTest.neighborThatHasJustStoppedHearingDoesNotSuspendVideo`.
