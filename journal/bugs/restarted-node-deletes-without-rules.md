# A deletion through a restarted node ignored the recording rules

**Found by** a model's independent test, voters/01.

**Symptom.** Recorded points that read the deleted series changed, and a selected recorded series kept its points.

**Cause.** A node outside the metadata group restarts with the documents of its identity file. The deletion read that rule set, found no recording rule, and skipped the step that stores their points.

**Fix.** The deletion first waits for the current documents.

**Test.** `TestDeletionThroughARestartedNodeKeepsRecordedPoints`.

**Cost.** It shares the wait of removed-node-deletes-and-refuses.md.
