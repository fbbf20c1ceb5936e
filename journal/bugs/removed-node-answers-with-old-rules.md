# A removed node answered with old rules

**Found by** a model's independent test, membership/09.

**Symptom.** 45 s after a reload it answered 20 where the members answered 2000, at the same epoch.

**Cause.** It could still read epochs, but got no documents, and those counted as current for the life of the process.

**Fix.** A node returns an epoch only after a directive has announced it. A node that knows of its removal refuses with `node-removed`.

**Test.** `TestRemovedNodeReadsNoEpoch`.

**Cost.** A query waits if the node's directive is later than the publication; not measured.
