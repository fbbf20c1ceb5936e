# Status called two of three copies healthy

**Found by** a model's independent test, membership/14.

**Symptom.** That happened once a member took a removed node's peer address.

**Cause.** The expected copies were limited by the number of distinct addresses.

**Fix.** The catalog records the highest member count at each removal.

**Test.** `TestRemovedNodeCountsAfterAMemberTakesItsAddress`.

**Cost.** A catalog field of cluster version 2.
