# An old file replaced the cluster's runtime configuration

- **Found by:** a model's independent test.
- **Showed as:** Three ways, each of which brought a revoked token back or refused a valid one:
  - A node was replaced by an empty one with its unchanged file, after a rotation through another node.
  - The file of a removed node changed once. It then replaced the configuration every second.
  - A reload failed without a quorum, and the operator restored the file. The edit applied when the quorum returned, and stayed.
- **Cause:** A node published whenever its file differed from `runtime-config-hash`, and wrote that hash only after a success. A missing hash counted as a change. The coordinator accepts a removed node's proposal, but its confirmation fails. After an unknown outcome, the restored file counted as unchanged.
- **Fix:** The node records a change when it reads it, before any proposal, so a reversal is a change too. A node without a record publishes only into a cluster without a configuration. It proposes only after a current read of the epoch, which a removed or cut-off node lacks, and only against the document that it has seen. From cluster version 6 the document lists the hashes and times of the last 100 changes. A change is dropped, with a warning, if the cluster has had a later one, or has had the same one since the node last read its previous file. That covers a node that was down during two changes, and has the file of the first.
- **Rejected or failed:** The modification time of the file as the time of the change: copies and package managers preserve or reset it.
- **Test:** `TestOnlyAChangeReplacesTheConfiguration` in internal/tenancy, with 14 orders of events; the two tests of test/tenants/tokens_test.go.
- **Cost:** A field in the document and three in `runtime-config-hash`, from cluster version 6. The file of a new node needs a reload [while another node has the present configuration](fixes-of-the-runtime-config-misjudge-files.md).
