# Two rules awaited each other after a reload changed their order

- **Found by:** the full test run on two cores. `TestRemovedRulesThatReadEachOtherDoNotDeadlock` failed once, and then in 17 of 1,800 runs beside other load. It passed 600 times on idle cores.
- **Trigger:** two alert rules read each other's `ALERTS`, a host is awaited, and a reload swaps the rules or removes the later one.
- **Effect:** the host's alerts were notified only when their steps settled, 10 minutes late.
- **Cause:** a rule that awaits a host passes that wait to its readers, at the same step for a reader that comes after it and at the next step otherwise. A cycle drains only because one of its edges moves the wait by a step. A reader counted a rule as earlier if any of its definitions in the lateness window did, so after the reload both edges kept the step.
- **Fix:** the request says at which steps each rule is earlier. Rules on different nodes need cluster version 6 for that.
- **Rejected:** the order of the oldest unconfirmed step alone. A later step would then be confirmed before a rule that it reads, and could page falsely.
- **Test:** `TestRulesThatReadEachOtherStopWaitingAfterAReloadChangesTheirOrder`, which failed in every run.
