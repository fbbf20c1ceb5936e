# An upgrade splits a sender that has two replica labels

Open, and new since bbeab1f.

- **Found by:** a model's independent test, in a rolling upgrade.
- **How it shows:** A sender has `prometheus_replica` in its body and `extra_label=__replica__=...` in its URL, and writes through old and new nodes. 5 of its 36 acknowledged samples are dropped as a standby's.
- **Cause:** `Row.rebind` in `ingest/batch/relabel.go` combines the two into one sender, while an old node takes the second. So one sender looks like a pair.
- **Why the change stays:** Without it, a pair that differs only in the first label is saved twice, for good. Combining only from version 6 on would still change the sender once.
