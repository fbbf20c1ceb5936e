# A deletion that one partition had missed removed later writes from all

- **Found by:** a model's independent test. A deletion of a rule's input was committed while one partition was down, and was never repeated.
- **Showed as:** all 160 to 220 samples that the healthy partitions acknowledged during the outage were gone. With current senders on five nodes, 310 of 435.
- **Cause:** the command that selects was sent only after the rules' boundaries had been read, from all partitions. It then selected whatever each had.
- **Fix:** it needs only the selectors, and a partition that has missed it selects at one of its [savepoints](../deletion-savepoints.md).
- **Test:** `TestDeletionThatAPartitionHasMissedSparesTheWritesAfterItsReturn`, `TestLeadersCreateASavepointBeforeTheFirstWriteAfterAGap`, `TestDeletionsRemoveExactlyWhatPrecededTheirFirstAttempt`.
- **Cost:** see that page. Savepoints need cluster version 6.
