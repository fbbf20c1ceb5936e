# A drain waits for another node that is down (open)

- **Found by:** a model's independent test, tools/04.
- **Showed as:** with one of five nodes stopped, the drain of another had not finished after 400 s, although three others were reachable. `panedb status` names the stopped node, but not as the cause. No sample is lost.
- **Cause:** a group keeps the source of a move until all desired nodes vote (`Group.isKept`). The stopped node stays desired until `--replace-after`, and does not vote.
- **Fix:** none was tried: removing the source would leave two running copies. The drain finishes once that node returns or is removed, and docs/cluster.md states the condition.
- **Test:** `reserve/08` expects the failure.
