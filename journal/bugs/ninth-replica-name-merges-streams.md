# The streams of a ninth replica name were not checked

- **Found by:** a model's independent test. It is a regression of commit 10cb05f9.
- **How it showed:** A gateway with its pod name as the replica label is replaced eight times within the lateness window plus 5 minutes. A removed label then makes two counters collide. Their values interleaved in one series, and both got successes.
- **Cause:** [A series has the ownerships of at most 8 senders](replica-labels-of-one-series-fill-the-memory.md), and they kept their slots until they expired.
- **Fix:** From cluster version 9, a further sender replaces the one that has been silent longest, if that is 2 minutes. An index lists the senders of each page of 8 series. Emptied pages are deleted in batches, since a `sparse.Table` cannot delete one.
- **Failed attempt:** The same without the index. Each sample of a further sender read the tables of all senders of the partition. With 8,000 of those, one write with 20,000 replica labels took 7.2 s to apply instead of 4 ms.
- **Rejected:** Refusing a ninth sender, which would lose all samples of a gateway that has only been replaced often. Evicting without a delay: ten live senders would each evict the next, and none would be checked.
- **What stays:** While eight senders of a series have been heard within 2 minutes, a further one is not checked (`TestStreamsOfASenderBeyondTheBoundMerge`, an expected failure).
- **Tests:** `TestStreamsOfASenderCollideAfterManyReplacements`, `TestEvictionOfSendersDoesNotDependOnRestarts`.
- **Cost:** By calculation, about 10 bytes for each such series instead of 1, which no account is charged for.
