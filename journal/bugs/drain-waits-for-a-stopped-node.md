# A drain waits for another node that is down

- **Found by:** a model's independent test, tools/04.
- **Showed as:** with one of five nodes stopped, the drain of another had not finished after 400 s, although three others were reachable. `panedb status` names the stopped node, but not as the cause. No sample is lost.
- **Cause:** a group keeps the source of a move until all desired nodes vote (`Group.isKept`). The stopped node stays desired until `--replace-after`, and does not vote.
- **Rejected:** removing the source would leave two running copies.
- **Fix:** a group with a draining member replaces a member that has been unreachable for 15 s, if enough nodes are reachable. The draining node keeps its copy meanwhile, also if its move had begun. The reproduction takes 25 s in all.
- **Cost:** a slow restart during a drain copies those groups once more.
- **Tests:** `TestDrainFinishesWhileAnotherNodeIsDown`, `TestDrainReplacesAnUnreachableMemberFirst`.
