# A partial zone failure stops a cluster that still has a node of 7a90b46 (open)

**Found by** a model's independent run of `faultcheck --zones` with two current nodes and one of 7a90b46.

**Shows as:** under `zone-half-cut` of the old node, the healthy nodes failed their probes, one of them for the whole fault of 3 minutes. Health returned 72 s after the repair. No sample was lost, and no answer was wrong. Three nodes of 7a90b46 exceeded the limit of 10 s too. Three current nodes were interrupted for at most 4.2 s in 13 such faults.

**Cause.** Before cluster version 3 a leader demotes on its own evidence, because an old node cannot read an inquiry. The two ends of the cut link demoted each other in the groups that they led, and kept those leaderships. The slow recovery was not analyzed.

**Test.** None in `test/known`. The run's executable was a script that starts the old binary for `node-2`.
