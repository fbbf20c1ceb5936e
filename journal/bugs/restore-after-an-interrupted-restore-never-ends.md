# A restore after an interrupted one never ended

**Found by** a model's independent test, tools/02.

**Symptom.** The restore of a backup into a new node was interrupted, and an earlier backup restored instead. The watermark stayed 0, so queries were empty, and the command went on waiting for it.

**Cause.** Only the last minute of a backup counts as progress. The first run had saved those samples as history, and duplicates never counted. The same holds for the newest sample of an import.

**Fix.** A duplicate that a restore or an import sends as progress counts if it is ahead of the watermark. Older ones still do not, so a restore into its own source revives no producer. This needs cluster version 2.

**Test.** `TestRestoredDuplicateAheadOfTheWatermarkCountsAsProgress`.

**Cost.** None known. Progress is not part of a command's result, so logs replay as before.
