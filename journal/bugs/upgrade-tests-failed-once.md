# Upgrade tests failed in one run (open, not traced)

The build was 4ee509f6, beside the race tests, at a load average of about 80. The same tests passed on eb5f7836. It is not known whether the two commits between those are the cause.

- `TestDataDirectoriesOfEarlierReleasesKeepPairsDeltasAndDeletions/7a90b46`: `sum(sum_over_time(paired[1d]))` gave 28870 instead of 19210, at upgrade_state_test.go:98.
- `TestRollingUpgradeFromEachSupportedRelease/7a90b46/writes`: the test took 479 s. A node could not map a block, and panicked with `arena: cannot map 4194304 bytes: cannot allocate memory`.
- `.../7a90b46/senders_and_rules`: a forwarded deletion got `deletions-pending` for 3 minutes.

Under `-race`, `TestStoppedPartitionPreventsReadinessAndRemoval` (the removal succeeded) and `TestSlowRuleDelaysNoOther` (one notification was missing) failed too.
