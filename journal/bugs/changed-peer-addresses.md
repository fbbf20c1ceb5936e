# Two new peer addresses stopped the cluster for good

**Found by** a model's independent test, membership/02.

**Symptom.** All nodes ran, and none became ready.

**Cause.** Only the coordinator distributed addresses, and its election needed the two moved nodes to reach each other.

**Fix.** A moved node announces its address to its seeds and known members until it is registered. Their replies list the other announced addresses, which override the catalog for 10 s.

**Test.** `TestMajorityRestartsAtNewAddresses`.

**Cost.** A new peer method, which older releases do not answer.
