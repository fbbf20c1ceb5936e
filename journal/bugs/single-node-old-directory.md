# A single node cannot detect an old copy of its directory (a limit)

**Found by** reading the code (the rest of KB26).

**Symptom.** The node serves without the samples that it acknowledged after the copy was made.

**Cause.** Everything that the node knows is in that directory, and the copy is consistent.

**Fix.** None is possible with one replica: the start is identical to that after a stop at the time of the copy. Missing and damaged files are detected.

**Test.** `TestSingleNodeServesFromAnOldCopyOfItsDirectory`. ../limits-of-replication.md has the proof.

**Cost.** None.
