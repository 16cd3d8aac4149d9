# The promise checker

## Problem

Every `sim`, `run` and `chaos` seed is checked in the same JVM, beside up to 10,000 nodes. The reference checker, a Python
script written apart from the product, loads a whole history before it checks it. Ours must give the same answers without keeping the events.

## Design

Checks that need only the past (age, order, references, duplicates, IDs) run as each event arrives. Checks that need
connectivity, such as "stayed connected for 5 s", run at the end, over what is left:

- A shown video frame leaves its time, its age and two bits.
- Alert shows are indexed by *disk*, a device's time between two disk losses. A disk has a dense index, so an alert is one array of
  show times, and "starts again after its disk is lost" needs no special case.
- Devices with the same sequence of components share one timeline object, so connected time is computed for each pair of timelines,
  not each pair of devices.

Percentiles are exact. A histogram would be smaller, but its rounding could flip a limit against the reference.

## Agreement with the reference

The reference's source was read to settle cases that the specification leaves open, such as the 1 s below which an unanswered
request gives no join sample. So agreement shows that both implement one reading, not that the reading is right.

| Histories | Result |
|---|---|
| `sector.yaml` with guardmesh, OLSR, BATMAN and SMF; `alert-storm`, `faults`, `floor-venue`, `match-night`; `backlog` as real processes | Every metric within 1e-7, and every violation count equal |
| 8 chaos seeds, unchanged and with lines dropped, delayed and repeated at random | The two differences below |

1. We ignored a frame that was shown without a request after counting the leak. The reference also counts its age. Fixed. We still
   count each leaked frame, where the reference counts each viewer once.
2. The reference reported `workload` for alerts with `emergency: true`, our extension of the scenario format, because `alert_send` did
   not repeat the field. The history now has it.

## Cost

`guardmesh check` on a synthetic history of 5,040,300 lines (2,398 viewers, 70 s) passes with `-Xmx256m` in 8.9 s of wall-clock
time, JSON parsing and JVM start included, on a heavily loaded 32-core machine. One run.
