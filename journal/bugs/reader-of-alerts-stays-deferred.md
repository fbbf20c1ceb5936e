# A reader of ALERTS stays deferred after a kill of all nodes (open)

- **Found by:** the combined fault check on commit df78e6fa, on a machine with a load average of 40 to 100. It was not repeated.

```sh
faultcheck run RELEASE_0.7.0 DIRECTORY --next-binary PANEDB --combined --shards 2 --seed 1799542102 --duration 6m \
  --faults partition,kill-all --option 'partitions=16;memory-limit=768MiB'
```

- **Shows as:** 275 `missed-notification` violations, all in one of three tenants with equal rules. The five that were printed are ends of `FleetLevelMedium`, which is `fleet_level > 3 unless on (job, instance) ALERTS{alertname="FleetLevelHigh"}`, at the first step after a kill of all nodes. A pause of all nodes for a minute followed 13 s after the kill.
- **State at the end,** 6 minutes after the kill and 5 after the last fault: the rule said "waits to notify 14 of its alerts, until the ALERTS that it reads are corrected", while `FleetLevelHigh` was healthy. No sample was lost, and no answer or notification was false.
- **Not known:** whether the wait ends with the lateness window, and whether release 0.7.0 has it too. The deferral of readers has changed twice since, for removed prerequisites and for the order of swapped rules.
- **Where to look:** `addWrittenSteps` in `rules/alerting/readers.go` confirms a reader's epoch only from written steps, or if the prerequisite is restored and has no unsettled step. A deferral that a restart has restored may wait for an epoch or a changing alert that this never confirms. That is a guess.

The two other runs of that check had no violation: an upgrade from 0.4.0 on six nodes in zones, with tenants, backups and restores (seed 1799542101), and partial zone faults on nine nodes (seed 1799542103). The longest interruptions of the three were 5.8 to 6.8 s.

## A second run with missed notifications

The README's test command ran on 2 cores with commit bd3fdf77, while `.ci/run` used the same machine. `TestTenantsBackupsAndCombinedWritesUnderFaults` reported 273 missed notifications. The printed ones were for the delayed sender, also of rules that read no `ALERTS`, so the cause may differ. In `TestPromisesHoldUnderFaults/slow-disk`, the history was not accepted within 3 minutes. Neither was traced. Both tests passed in `.ci/run` on 32 cores.
