# A pin blocks an emergency's feed

Found by the independent test of a recorded load (model-run), on node processes. In `pin-blocks-emergency`, the emergency's feed stayed refused while a routine feed was served.
With any pin in the venue, `CongestionMeter.getAllowance` was 0 for every other feed. A refused feed adds no load, so nothing makes room for it.

Fixed. With the allowance left to emergencies, `regressions/pin-beside-emergency` goes from a live share of 0 to 1.00 on seeds 1 to 3. `BundledScenariosTest` runs it.
