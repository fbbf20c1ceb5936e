# An import did not move the watermark

**Found by** a model's independent test, keeping/08 and keeping/11.

**Symptom.** Overlapping blocks hung an import into a new cluster. A second import into a cluster without senders exited 0, but queries and backups lacked it.

**Cause.** One sample is held back and sent as progress. A copy of it was imported first, so it was a duplicate; and none was held back once there was a watermark.

**Fix.** Every copy of the newest sample is held back whenever that sample is after the watermark.

**Test.** `TestEachImportIsVisibleInAClusterWithoutSenders`.

**Cost.** An import of current samples waits for the watermark, up to 30 s.
