# A minority lost its oldest samples after 20 minutes of 503

- **Found by:** a model's review of the documented limits. Seeds 12031 and 16717 of `TestNoFaultCountsAgainstASender` showed it, and no test ran them.
- **How it showed:** one partition's writes are refused for 24 minutes while the other producers are current. The watermark gave them up after 20, and their backlog was too late.
- **Cause:** a fixed bound, so that one request cannot stop the watermark for good.
- **Fix:** the bound no longer applies to a node that has given another write a final reply in the last 10 minutes. With 100 s, seed 12031 still failed, whose other senders write every 6 minutes. Such a node keeps the duration that it reports below the bound, so no message changes. `POST /api/v1/admin/watermark` ends the wait, also for the later retries of that request.
- **Failed:** removing the bound. The simulations pass, but by reading, one broken node that answers every write with 503 would then stop the watermark until an operator acts, although no failure within a zone may need one. Such a node equals a dead one, and keeps the bound, [unless it refuses only for an overload](overload-of-a-whole-node-loses-its-senders.md).
- **Tests:** both seeds, and `TestRequestThatAServingNodeRefusesIsProtectedUntilAnOperatorMovesTheWatermark`.
- **Cost:** while a serving node keeps refusing one request, the watermark and all alerts stand from minute 9.5 on, without a bound. `panedb status` names the wait, and `PanedbRuleEvaluationIncomplete` fires. The claim that no request is refused so without a fault or an overload [was wrong](own-failure-holds-the-watermark.md).
