# Multipoint relays against the backbone

All figures are simulated, on the field profile, from `RoutingBenchmark` with 60-byte floods from random devices, seed 1, one run each.

## Question

The backbone was chosen on a disc radio. With fading it had grown to half of the nodes, so OLSR's multipoint relays (MPRs), which need no election,
might now win. We implemented the greedy selection from memory of RFC 3626 and RFC 7181, over the same long-term link costs, with the same
backups, batching and jitter. Link state stays on the backbone in both, so only flooding is compared.

| Venue | Forwarders | Forwards | Backups | Devices missed a flood | p50 / p99, ms |
|---|---|---|---|---|---|
| Strip, 401 devices, idle | Backbone | 109 | 16 | 0.00 | 23 / 69 |
| | MPRs, first copy only | 50 | 74 | 0.06 | 45 / 185 |
| | MPRs, any copy | 304 | 2 | 0.00 | 26 / 84 |
| Strip, 19% busy | Backbone | 108 | 65 | 0.02 | 28 / 103 |
| | MPRs, first copy only | 51 | 139 | 0.03 | 58 / 200 |
| | MPRs, any copy | 276 | 11 | 0.02 | 37 / 117 |
| Pemberton, 2,462 devices, idle | The connected set of 0.3.0 | 1,162 | 511 | 0 | 24 / 77 |
| | **Backbone** | 582 | 170 | 0 | 26 / 87 |
| | MPRs, any copy | 1,951 | 12 | 0 | 29 / 83 |

**Wrong guess:** that the standard rule, forwarding only if the first copy came from a selector, would be the fair comparison. With fading the first copy
usually comes from a distant node that selected others, so the flood dies and crawls on by backups. Forwarding on any selector's copy repairs that, and then
three nodes in four forward, because each sender selects different ones.

## Decision

The backbone stays: MPRs take 1.7 to 2.6 times the transmissions for the same reach. They remain behind `Flooder.enableMprs`. We did not try
selecting MPRs with a preference for nodes that others have selected, which would move them towards a shared set, and we did not compare the two in a surge.
