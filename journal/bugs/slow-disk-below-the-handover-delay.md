# A disk just below the delay of a handover interrupted the other nodes

- **Found by:** a model's independent test.
- **How it showed:** Each fsync of the coordinator took 1.8 s. Queries with `min_watermark` on the two other nodes waited for 14 to 18 s, and the node kept its leaderships. With 3 s it handed them over.
- **Cause:** Only a single write of 2 s [degraded a node](faulty-disk-keeps-leading.md), but an epoch needs about eight writes in sequence.
- **Fix:** Two consecutive writes count together, so fsyncs of 1 s degrade a node. The longest interruption was then 3.1 s (one run). The sum only decides on that threshold, so the comparison of other delays is unchanged.
- **Failed attempt:** At first that state was held for 30 s, as after one slow write. A model's independent test showed that a follower that had recovered from fsyncs of 1.2 s could then not succeed a coordinator with fsyncs of 4.5 s, and queries stopped for 35 s. It now ends with its cause.
- **Test:** `TestConsecutiveSlowWritesDegradeANodeWhileTheyLast`.
- **Cost:** Two fsyncs of 1 s move a node's leaderships, and they can return as soon as it has recovered.
