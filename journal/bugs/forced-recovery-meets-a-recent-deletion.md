# A forced recovery undid an unreported deletion, or widened a new one

**Found by** a model's independent test of [savepoints](../deletion-savepoints.md).

| How it showed | Cause | Fix |
|---|---|---|
| A deletion got 503, and the cluster finished it. A recovery onto a replica that had missed it brought its 20 samples back. The repeated call got 204, and deleted nothing | The document kept only the result, by which the call counted as a repetition | It also keeps the deletion until that result is reported or expires. The repair begins it again, as a direct one. Partitions that have applied it ignore its ID, and the others select at the savepoint of their recovery |
| A scripted recovery came within 5 s of a call, and 4 to 12 of 400 later samples were deleted | A call selects at the first savepoint that is 5 s later, for clock skew, so it passed over that of the recovery | A deletion that had begun before is known to precede that savepoint. The repair sends a time that is 5 s earlier |
| A recovery of the metadata brought a revoked token back, and had listed no such risk | The survivor had missed the change, which nothing can tell it | The risk names the runtime configuration and the remedy. This is not a fix of the loss, which the operator confirms |

**Rejected** for the first: dropping the results at a recovery. The repetition would be a new deletion in the healthy partitions too, and remove what they had acknowledged since the first reply.

**Wrong guess:** The second test first failed with the fix too. The fixture did not report the loss to the tracker, and relied on a gap of its clock.

**Tests:** `TestForcedRecoveryDoesNotUndoAnUnreportedDeletion` and `TestForcedRecoveryRightAfterACallKeepsTheLaterSamples`.

**Cost:** The field `unreported`, from cluster version 7, with up to 2 MiB of selectors. Beyond that, and before that version, the first bug remains. With skewed clocks, a repair can select at a savepoint from just before the call, and leave up to 5 s of samples.
