# Two regression scenarios meet the alerts' deadline only by chance (open)

All figures are simulated. Both scenarios restart many devices under a jam of 77 to 89%, without interface signals.

- **Symptom:** `chaos-920579` on its own seed, and `chaos-7002090` on one of seeds 1 to 4, passed or failed after unrelated changes. A device lacked an alert for 5.0 to 5.4 s, against a deadline of 5 s.
- **Method:** The same build was run with a suspension's duration changed by under 1%, as a placebo, under three rules for when a jam suspends media.

| Rule | `chaos-920579`, own seed: passed | `chaos-7002090`, seed 1: passed |
|---|--:|--:|
| A report or a burst acts at once only in a confirmed jam (the product) | 3 of 4 | 3 of 4 |
| Any report acts at once, and a burst needs confirmation | 3 of 5 | 5 of 5 |
| Both act at once in any jam | 3 of 3 | 3 of 3 |

- **Conclusion:** The samples cannot separate the rules, and a placebo flips the result. `ChaosRegressionsTest` and `BootingCrowdTest` pass on the current build, but that build was chosen among several partly because it passes. They do not show a margin.
- **Wrong guess:** that the confirmation of a jam caused the misses.
- **Next:** In `chaos-920579`, the late device restarts with an empty disk as the jam begins, and must fetch the whole log. Link-state updates take 12% of the run's airtime, more than the alerts' bundles. The catch-up itself must become cheaper.
