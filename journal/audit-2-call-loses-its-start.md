# A call loses its first second (open)

- **Found by:** The audit's `listener_progress` check (model-run), once, on links of 1.5 Mbps. Three other runs of the seed passed.
- **Cause:** In a simulated copy of that network with ten feeds, 1 of 105 calls started 0.87 s late. Both floods of its claim ended part of the way, and the callee learned of it from the refresh 700 ms later. That the audit's call had the same cause is an inference.
- **Untried fix:** Repeat the claim about 200 ms after the grant. It adds a flood to every press, and its effect on crowded channels was not measured.
- **Test:** `CorridorRefusalTest.losesTheStartOfACallInAShortage`, an expected failure that searches seeds. A partition of up to 0.6 s at the press does not show it.
