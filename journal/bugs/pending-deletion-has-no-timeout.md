# A pending deletion has no timeout

- **Found by:** a model's reading of the code.
- **Shows as:** its newest samples stay visible, and later deletions free no disk space, for as long as a rule cannot be stored, the watermark stands, or its restore is unfinished. The reply names the cause and the remedy.
- **Cause:** the deletion waits until the points that read its samples are stored, or until its restore has excluded the samples of senders.
- **Not fixed.** A timeout would do what `immediate=true` does, without an operator's decision: change recorded points that were already served. In the third case it would remove acknowledged samples.
- **Test:** `TestPendingDeletionHasNoTimeout`, an expected failure.
