# The streams of a ninth replica name are not checked

- **Found by:** a model's independent test. It is open. Release 518354f does not have it.
- **How it shows:** A gateway with its pod name as the replica label is replaced eight times within the lateness window plus 5 minutes. A removed label then makes two counters collide. Their values interleave in one series, and both get successes.
- **Cause:** [A series has the ownerships of at most 8 senders](replica-labels-of-one-series-fill-the-memory.md), and they keep their slots until they expire.
- **Failed attempt:** A new sender took the slot of the one that had been silent longest, if that was over a minute. The collision was then refused. But nothing lists the senders of a series, so each sample of a further sender read the tables of all senders of the partition. With 8,000 of those, one write with 20,000 replica labels took 7.2 s to apply instead of 4 ms, on every replica.
- **Not built:** An index from series to senders, and a deferred removal of the emptied pages, which a `sparse.Table` cannot delete one by one. It changes which samples a log saves, and so needs a new cluster version. Over eight live senders would stay unchecked.
- **Why the bound stays:** Without it, one client stopped the writes of all tenants, also after a restart. This bug needs nine replica names and labels that collide.
- **Test:** `TestStreamsOfASenderBeyondTheBoundMerge`, an expected failure.
