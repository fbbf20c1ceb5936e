# An outage gave a series to a colliding pod

- **Found by:** a model's independent test, with real Collectors. It is a regression of commit 7f5fa4e0.
- **How it showed:** Two live counters without start times differ only in a removed `k8s_pod_name`, beside a replica rule. One has the series, and the other is refused. After the node was down for 20 s, 4 of 6 series continued with the other counter, for good.
- **Cause:** A collision between such pods ends once the owner is overdue, so that [the survivor of a rollout](gateway-with-a-new-pod-name-collides.md) continues. Only timestamps decided that. Retries arrive in any order, so a current point of the refused pod preceded the owner's backlog.
- **Fix:** From cluster version 9, a partition records up to which clock its senders could deliver. That time stops between barriers and for 100 s after an outage, and is 100 s behind after another fault, by the rule that the stale markers of pairs use. After a collision, the owner is overdue only once that time is 10 s past its next sample.
- **Rejected:** Undoing the commit: an ordinary rollout would lose 5 minutes again. Comparing with the watermark: it lags by up to 30 s in a healthy cluster, and each rollout would lose that too.
- **What stays:** If only the owner's own path delays it, with no fault of panedb, the other pod takes over. Until the backlog arrives, those are the bytes of an aborted rollout. The case "no fault" of the test shows it.
- **Tests:** `TestRefusedPodTakesOverOnlyFromAnOwnerThatCouldDeliver`, `TestSurvivorOfOverlappingCollectorsDoesNotWaitForEpochs`.
- **Cost:** The survivor of overlapping pods is refused for up to 100 s longer after a fault or the founding of a cluster, and at least until 10 s and one barrier after the owner's missed scrape. A manifest gains a section.
