# A restored pending deletion removed a sender's late sample

- **Found by:** interrupting the restore of a backup with two pending deletions at each of 12 requests, starting senders, running it again, and comparing the target with the source.
- **Showed:** at 4 of the 12, an acknowledged sample was gone once the deletion had finished. The deletion selected its series, and its time was before that of the deletion's newest sample.
- **Cause:** the restore sends the samples of a deletion, and then begins it. The deletion selects every sample that the store has at that moment, through `NewestTime`. The store does not know which ones the restore has written.
- **Fix:** from cluster version 5 on, a restored deletion cannot become due until its restore confirms it. The command exports what the deletion has selected, subtracts the backup's samples, and writes the rest again with `partition.ReplacesSamples`, which retracts and appends in one log entry. The selection is fixed by then, so no write races with it. A later run resumes an unconfirmed deletion. A restored deletion also removes nothing before `PendingFrom`.
- **Failed:** an ordinary second write. The store finds a duplicate, and keeps only the selected copy.
- **Failed too:** a flag in bit 7 alone, which [release 7a90b46 sets in every write](upgrade-tests-failed-once.md). And comparing samples without their labels when the label settings differ: a sender's sample with the timestamp and value of any deleted one was lost. Both sides are now compared without the target's replica labels.
- **Not built:** refusing the senders' samples until the deletion has begun. It needs new replicated state, and an abandoned restore would block senders.
- **Test:** `TestRestoredDeletionKeepsTheLateSamplesOfSenders`.
- **Cost (not measured):** the command needs temporary files for the selected samples, and 8 bytes of memory for each sample of the deletion. A write adds a tombstone for each distinct range of a series' consecutive replaced samples, so usually one for each producer. One for each timestamp would make a large fleet's apply quadratic. After an interruption the deletion stays pending until the restore runs again.
- **Two more forms,** from a model's reading of the code:
  - An equal call with `immediate=true` before the confirmation removed the senders' samples too. It now waits for the restore, and its reply says so. A call with other parameters is a new deletion, as before. `TestImmediateCallDoesNotEndAnUnconfirmedDeletion` shows it.
  - The beginning dropped the held values of a pair's standby in its range, which lengthened the gap at a takeover. The source has dropped those that the deletion means, so from cluster version 8 on a restored one drops none. `TestRestoredDeletionKeepsTheHeldValueOfAStandby` shows it.

Before cluster version 5, or with an older command, nothing was written again. Such a restore is now refused, by the command before its first write and by the node. `TestPendingDeletionIsRestoredOnlyWhereItCanBeConfirmed` shows it.
