# A crisis on real processes

## Questions for more machines

1. On 13 machines: at which packet rate does the transit between two hosts grow, and does the limit on a host's writes help or harm? One machine has no such network.
2. On 113 machines: does the emulator now carry a crisis, where does the main job's time go, and does a saved alert survive the loss of command's hosts? 2,462 processes need about 900 cores.
