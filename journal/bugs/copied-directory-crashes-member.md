# A copy of a member's directory crashed that member

**Found by** a model's independent test, membership/11.

**Symptom.** The original ended with `tocommit is out of range`.

**Cause.** A known token at a new address was always taken for a move, so two processes shared one Raft ID.

**Fix.** A node at a new address probes its previous one before it opens its replicas, and the coordinator probes the registered one. If the same token answers there, the newcomer exits. Two copies that cannot reach each other are not detected.

**Test.** `TestCopyOfARunningMemberIsRefused`.

**Cost.** Up to 2 s, twice, at a start with a new address.
