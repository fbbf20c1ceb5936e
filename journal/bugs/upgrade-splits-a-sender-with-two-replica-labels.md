# An upgrade split a sender that has two replica labels

- **Found by:** a model's independent test, in a rolling upgrade from bbeab1f.
- **How it showed:** A sender has `prometheus_replica` in its body and `extra_label=__replica__=...` in its URL, and writes through old and new nodes. 5 of its 36 acknowledged samples were dropped as a standby's.
- **Cause:** Release 4df59eb5 combined the two labels into one sender ID at any cluster version, while a node of bbeab1f takes the second. So one sender looked like a pair, each replica of which missed scrapes at random.
- **Fix:** `Batch.rebindRow` combines them only from cluster version 6, which no node of bbeab1f can join.
- **Wrong guess:** The fix was first rejected, because the sender's ID still changes once. But one change is a takeover, which saves the held sample of the new sender. It loses nothing at intervals over 6 s. At shorter ones it leaves the gap of any takeover, once.
- **Test:** `TestUpgradeLosesNoSampleOfASenderWithTwoReplicaLabels` saved 43 of 48 samples without the fix.
- **Cost:** Until version 6, a pair that differs only in the label of the body is saved twice, as in bbeab1f.
