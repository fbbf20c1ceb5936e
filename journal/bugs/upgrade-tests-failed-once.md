# A new flag had a bit that an earlier release sets in every write

Three upgrade tests failed on 4ee509f6, beside the race tests, at a load average of about 80. That commit and fc4ddf9f were reverted without a cause. No release has the bug.

- **Wrong guess:** the load. All three reproduce on 4ee509f6 without it.
- **How it was found:** 28870 minus 19210 is 9660, the sum of the standby's ten samples in the write-ahead log. So replay had skipped the election, and the only new branch before that was `ReplacesSamples`.
- **Cause:** fc4ddf9f gave that flag bit 7, which looked free. Release 7a90b46 sets it in every write, as `ObservesAllSenders`, and that constant had been deleted. Each such write then retracted its samples and appended them without deduplication.

| Test | Showed | Why |
|---|---|---|
| `TestDataDirectoriesOfEarlierReleasesKeepPairsDeltasAndDeletions/7a90b46` | The sum of a pair was 28870, in 3 of 3 runs | Both replicas were saved |
| `TestRollingUpgradeFromEachSupportedRelease/7a90b46/writes` | `arena: cannot map` after 479 s | Each retraction froze a head, with its arenas. A repetition was stopped after 70 s, at 21,000 mappings in one node and 515 GiB of address space in another. Nodes of 7a90b46 had under 400 mappings |
| `.../7a90b46/senders_and_rules` | `deletions-pending` for 3 minutes | The blocks of those heads reached the limit of 128 recent deletions |

- **Fix:** the flag includes `UsesVersion3`, which 7a90b46 never sets.
- **Test:** `TestLogsOfOlderClusterVersionsGiveTheSameSamples` had passed, because it encoded old logs with the current flags. It now sets the bit.

## Two failures under `-race`, which are unrelated

- **`TestSlowRuleDelaysNoOther` missed a notification.** The test was wrong: an alert is listed before its state is committed, and sent only afterwards. With a delay of 50 ms in the commit it failed 5 of 5 times. It now waits for the batch, and passes with that delay.
- **In `TestStoppedPartitionPreventsReadinessAndRemoval` the removal succeeded.** By reading: the coordinator skipped its survey of the groups if its own state refused the command, and proposed it for the log to refuse. If a node became reachable in between, the log accepted it unchecked. The coordinator now confirms its state with a read index, and returns the refusal itself. The failure was not reproduced; with the fix, 42 runs pass, 14 at a time on 4 cores. `TestRemovalThatTheStateRefusesIsNotProposed`.
