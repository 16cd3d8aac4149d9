# A call loses its first second (open)

- **Found by:** The audit's `listener_progress` check (model-run), once, on links of 1.5 Mbps. Three other runs of the seed passed. Figures are simulated, in a copy of that network with ten feeds. That the audit's call had the same causes is an inference.
- **Cause 1:** Both floods of the claim end part of the way, and the callee learns of it from the refresh 700 ms later.
- **Cause 2:** The speech stalls on its way to command, where the callee would overhear it. An anypath part keeps the cost at which it was taken. When load raises all costs by two transmissions or more, no neighbor is closer than that, and the part is retried until it expires. All six traced calls had this cause.

| Attempt | One call: starts over 700 ms late | Frames heard | Three calls: late | Frames heard |
|---|---|---|---|---|
| None | 16 of 300 | 69.5 | 13 of 450 | 30.3 |
| The claim is repeated 150 ms after the grant | 9 of 300 | 70.6 | 9 of 450 | 30.4 |
| ... and a stalled part continues by custody transfer | 1 of 300 | 59.4 | 2 of 450 | 21.1 |
| ... only at the talker, and without counting as late | 3 of 300 | 70.8 | 5 of 450 | 25.8 |
| Only: newer voice parts inherit no outdated cost | | | 10 of 450 | 27.8 |

- **None was kept.** The repeat adds a flood to every press for a gain that is close to the noise. With custody transfer at every hop, the terminator stopped the talker on 6 of 14 seeds instead of 1.
  At the talker alone it lowered voice from 0.91 to 0.88 in `jammed-cameras-voice` (24 seeds), and from 0.94 to 0.93 in `emergency-call` (12 seeds).
- **Test:** `CorridorRefusalTest.losesTheStartOfACallInAShortage`, an expected failure that searches seeds. A partition of up to 0.6 s at the press does not show it.
