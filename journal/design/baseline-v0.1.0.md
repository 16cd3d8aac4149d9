# Baseline: v0.1.0

Commit `448782fe902ab73151c851e24c997ad52e588384`, tagged `v0.1.0`, is the first version that ran the main job from start to finish. Later versions are
measured against it.

Simulated time, seeds 1 and 2. Times are in milliseconds, and a dash marks a metric without samples.

| Scenario | Join p99 | Freeze p99 | Live share | At screens | Enhancement | Voice | Airtime | Result |
|---|---|---|---|---|---|---|---|---|
| `airport` | 201, 245 | 2945, 2059 | 0.979, 0.984 | 0.896, 0.919 | 0.637, 0.648 | 0.992, 0.995 | 0.185, 0.200 | fails |
| `alert-storm` | 99, 132 | 3438, 3289 | 0.815, 0.861 | 0.777, 0.869 | 0.546, 0.598 | 1, 1.000 | 0.074, 0.073 | passes |
| `backlog` | - | - | - | - | - | 1, 1.000 | 0.132, 0.146 | passes |
| `capacity-12` | 303, 206 | 4662, 4440 | 0.992, 0.993 | 0.806, 0.835 | 0.547, 0.534 | 1.000, 1.000 | 0.231, 0.230 | passes |
| `capacity-24` | 3966, 3074 | 8580, 6446 | 0.967, 0.972 | 0.250, 0.302 | 0.233, 0.220 | 0.999, 0.997 | 0.318, 0.331 | fails on one seed |
| `capacity-6` | 120, 102 | 408, 4271 | 1.000, 0.997 | 1, 0.959 | 0.821, 0.779 | 1.000, 1 | 0.168, 0.167 | fails on one seed |
| `cold-start` | - | - | - | - | - | - | 0.026, 0.026 | passes |
| `crush` | 14,000, 14,000 | 4521, 7742 | 0.825, 0.783 | 0.758, 0.738 | 0.092, 0.080 | 0.691, 0.752 | 0.162, 0.172 | breaks the alert promise |
| `faults` | 404, 403 | 1296, 1100 | 0.998, 0.998 | 0.992, 0.994 | 0.841, 0.842 | 1.000, 1.000 | 0.098, 0.100 | passes |
| `festival` | 82, 123 | 7017, 6990 | 0.979, 0.976 | 0.908, 0.896 | 0.922, 0.913 | 0.999, 0.999 | 0.134, 0.136 | fails |
| `field-300` | 118, 102 | 213, 209 | 1, 1 | 1, 1 | 0.954, 0.973 | 1, 1 | 0.154, 0.168 | passes |
| `fight-large-keyframes` | 318, 288 | 218, 214 | 1, 1 | 1, 1 | 0.939, 0.957 | 1, 1 | 0.053, 0.056 | passes |
| `fight-wide-sense` | 187, 201 | 251, 277 | 1, 1 | 1, 1 | 0.201, 0.257 | 1, 1 | 0.082, 0.087 | passes |
| `fight` | 153, 163 | 224, 239 | 1, 1 | 1, 1 | 0.966, 0.940 | 1, 1 | 0.054, 0.054 | passes |
| `floor-venue` | - | - | - | - | - | 1, 1.000 | 0.031, 0.032 | passes |
| `floor` | - | - | - | - | - | 1, 1 | 0.030, 0.031 | passes |
| `forwarder-failure` | 300, 368 | 290, 212 | 1, 1 | 1, 1 | 0.879, 0.898 | - | 0.059, 0.058 | passes |
| `gate` | 379, 451 | 179, 242 | 1, 1 | 1, 1 | 0.970, 0.957 | 1, 1 | 0.164, 0.162 | passes |
| `idle` | - | - | - | - | - | - | 0.019, 0.020 | passes |
| `late-join` | 426, 460 | 301, 457 | 1, 1.000 | 1, 1 | 0.879, 0.870 | - | 0.063, 0.064 | passes |
| `match-night` | 334, 401 | 241, 229 | 1, 1 | 1, 1 | 0.925, 0.845 | 1.000, 1.000 | 0.117, 0.108 | passes |
| `overload-no-signals` | 154, 960 | 30,000, 23,000 | 0.504, 0.544 | - | 0.162, 0.192 | 0.952, 0.960 | 0.189, 0.202 | fails |
| `overload` | 286, 651 | 27,000, 28,000 | 0.557, 0.581 | - | 0.226, 0.229 | 0.976, 0.974 | 0.208, 0.216 | passes |
| `pinned` | 348, 849 | 28,000, 24,000 | 0.373, 0.346 | 0.876, 0.925 | 0.162, 0.138 | 0.992, 0.991 | 0.142, 0.139 | fails |
| `sector` | 173, 403 | 315, 433 | 1, 1 | 1, 1 | 0.857, 0.897 | 1, 1 | 0.223, 0.230 | passes |
| `surge-routes` | - | - | - | - | - | - | 0.029, 0.032 | passes |
| `surge` | 59, 78 | 8407, 9182 | 0.670, 0.710 | 0.577, 0.560 | 0.360, 0.439 | 0.991, 0.989 | 0.067, 0.071 | fails |
| `uplink-failure` | 0, 0 | 292, 309 | 1, 1 | 1, 1 | 0.940, 0.951 | - | 0.031, 0.031 | passes |
| `uplink-island` | 125, 75 | 285, 235 | 1, 1 | 1, 1 | 0.970, 0.886 | 1, 1 | 0.156, 0.149 | passes |
| `uplink` | 0, 0 | 134, 136 | 1, 1 | 1, 1 | 0.963, 0.962 | - | 0.020, 0.020 | passes |

The two 10,000-device scenarios, `idle-300` and `sector-routes` were not run on this commit.
