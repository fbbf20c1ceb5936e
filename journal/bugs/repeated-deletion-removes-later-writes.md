# A repeated deletion removed what was written between its attempts

- **Found by:** a model's independent test. The call got 503 while two of three nodes were down, or one node of a cluster with one replica. They returned, new samples got 204, and the call was repeated as the docs say.
- **Showed as:** none of the 12 later samples was left.
- **Cause:** a deletion that no rule had to wait for left no record, and neither did one without a quorum. Each attempt was a new deletion.
- **Fix:** every deletion is committed before it has an effect. The node keeps the time of a call that fails earlier, and shares it as soon as it can. The repetition selects at the [savepoints](../deletion-savepoints.md) after that time.
- **Not exact:** a repetition that cannot know the first attempt, on another node before it is shared or after a restart. The first reply gives the `end` to pass then.
- **Test:** `TestDeletionsRemoveExactlyWhatPrecededTheirFirstAttempt`, `TestFailedCallIsJoinedOnlyUntilARepetitionIsReported`, `TestUnconfirmedCallNamesASafeEnd`.
- **Cost:** see that page. The selectors of any deletion are now limited to 2 MiB. It needs cluster version 6.
