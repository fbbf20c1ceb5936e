# The first initial peer did not decide the founding flags

**Found by** a model's independent test, membership/15.

**Symptom.** The address that sorts first did, so 10.0.0.10 preceded 10.0.0.9.

**Cause.** The founder is chosen from the sorted list, and used its own flags.

**Fix.** Probes return the flags, and the founder takes those of the first listed peer. The sorting stays, so lists in different orders still found one cluster.

**Test.** `TestFirstListedPeerDecidesTheSettings`.

**Cost.** None.
