# A drain lowered the number of copies

**Found by** a model's independent test, membership/12.

**Symptom.** With one of four nodes dead, a drain and a removal left two copies on three running nodes.

**Cause.** The drain counted dead nodes, and the planner lowered its target to the number of active ones.

**Fix.** A drain needs enough reachable nodes. The planner treats draining nodes as active while the replica count needs them. A first version refused at once, and so refused a valid drain while a link changed to a relay; the check now repeats for 5 s.

**Test.** `TestDrainNeedsEnoughReachableNodes`, `TestDrainKeepsTheReplicaCountAfterARemoval`.

**Cost.** A refusal takes 5 s.
