# Moves waited for a node that cannot write

**Found by** a model's independent test, membership/19.

**Symptom.** A drain never finished, although healthy nodes could take each replica.

**Cause.** The planner did not know of storage faults.

**Fix.** Such a node is no destination, and moves to it are abandoned.

**Test.** `TestMovesAvoidANodeWithAStorageFault`.

**Cost.** None.
