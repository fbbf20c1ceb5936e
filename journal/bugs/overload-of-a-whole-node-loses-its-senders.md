# The senders of an overloaded node lost samples after 20 minutes

- **Found by:** a model's independent review of the [documented limits](../watermark-limits.md), and then shown in the simulator.
- **How it showed:** an overload refuses every write of one node for 35 minutes, while most producers are current. The watermark gave up its sender after 20, and the oldest samples got `sample-too-late`.
- **Cause:** the [bound of 20 minutes](long-refusal-loses-a-minority.md) is for a broken node, and any node without a final reply in 10 minutes counted as one.
- **Fix:** the node knows why it refuses. `RefusalLog.RecordOverload` takes the refusals for its write memory or its budget, aborted uploads, and requests that a leader has answered with an overload. The bound now also needs a refusal for another cause in the last 10 minutes. No message or format changes.
- **Not built:** the planned probe of the write path. An overload would refuse the probe too, or it would bypass what it tests.
- **Tests:** `TestOverloadOfANodesOnlySenderRefusesNoSample`, `TestOperatorEndsTheWaitForAnOverloadedNode`, and `TestOverloadIsNotReportedAsABrokenNode` in `internal/ingest`. It was not run on real nodes.
- **Cost:** while such a node keeps refusing one request, the watermark and all alerts stand until the overload ends or an operator moves the watermark. That was already so if the node took any other write.
- **Left:** an overload in which no write completes and some time out without an answer from a leader. A node whose writes hang gives the same mixture, since they fill its write memory: `TestOverloadOfANodesOnlySenderForOverTwentyMinutesRefusesIt`.
