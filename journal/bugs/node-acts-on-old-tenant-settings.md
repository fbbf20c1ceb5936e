# A node acted on tenant settings that the cluster had replaced

- **Found by:** a model's review, and then a model's independent tests.
- **Showed as:** Several ways, all with one cause:
  - A node that was cut off answered 401 to a token that a reload had added. Prometheus lost 43 of 44 samples.
  - A node that had just restarted, or resumed from a pause, accepted a revoked token and stored a label that a new `labeldrop` removes.
  - A removed node that kept running did both for good.
  - After `--tenants` was turned on, a cut-off node saved a tenant's writes as `anonymous`, answered its query with the series of `anonymous`, and let its `delete_series` erase the history of `anonymous`.
- **Cause:** `isSynchronized` was set once, after the first epoch, and trusted for ever. It was not consulted to accept a token or to relabel. A request was judged by the old documents, then waited for the cluster, and took effect when that returned.
- **Fix:** The flag is gone (internal/tenancy/lease.go). A linearizable read of the epoch proves that the documents were current when it began.
  - To accept a tenant's token, or to save any write, the node needs such a read from the last 5 s. Requests renew it in the background after 1 s, so an election delays none. A reload that changes anything waits 5 s before it returns, so no node serves the previous configuration after it.
  - A 401 for a possible tenant's token, and an ignored `X-Scope-OrgID`, need a read that starts after the request. Before it refuses a write, the node also publishes a change of its own file. A node applies the header only once every such read includes it.
  - A write is confirmed after its body is decoded, and its token is checked again if the configuration has changed. So a slow upload cannot outlast a revocation, and the 503 reaches the watermark with the oldest timestamp, like any other.
- **Rejected or failed:** The lease for every cluster: it stopped the writes of clusters without a runtime configuration while they had no coordinator, which `TestDeletionThatAForcedRecoveryForgetsDoesNotStayPending` needs. There a node now waits at most 1 s, so one that is cut off during the cluster's very first configuration saves without its relabeling and limits until it returns. Its tokens and the header are not affected. The age of the last directive as the lease: a paused node finds old directives in its socket, and a deposed coordinator still sends them. A read for every write: it adds the coordinator to the path of all writes, and each election would stop them. Asking every peer to confirm a reload instead of waiting: it needs a new message, and misses a node that was just removed.
- **Test:** `TestNoNodeServesThePreviousConfigurationAfterAReload`, `TestElectionDelaysNoRequest` and `TestNoNodeIgnoresTheHeaderOnceOneAppliesIt` in internal/tenancy; `TestOldConfigurationNeitherAcceptsNorDeniesAToken` in internal/api; `TestRevokedTokenStaysRevokedOnARestartedOrReplacedNode` and `TestRemovedNodeNeitherWritesNorPublishes` in test/tenants.
- **Cost:** In a cluster with a runtime configuration, a node that has had no coordinator for 5 s answers writes with 503, even if their partitions have leaders. A node with traffic reads the epoch once more a second, and the first write after 5 idle seconds waits for one round trip. In an upgraded cluster without `--tenants`, so does each request that has the header. A reload of a changed file takes 5 s longer with more than one node.
