# Churn through several replicas stopped all writes

- **Found by:** a model's independent test. It is a regression of commit 7f5fa4e0.
- **How it showed:** A tenant within 20,000 active series sent 724,000 short OTLP series with a removed label through three replicas, to a node of 256 MiB. All tenants then got 503, also 6 minutes later.
- **Cause:** The limit on new OTLP series counted one ownership for each, and every sender has another. The memory was full at 0.6 shares by that count.
- **Fix:** A replica counts at least three quarters of the pages of all its tables. Any number of senders then takes what one does, 1.7 shares for the largest tenant. The lists of former streams still do not count: they had made one replacement of the Collectors refuse new series. Only the leader's admission changes, so it needs no cluster version.
- **Failed attempt:** Counting half. The writes still stopped, at 696,000 series: the ownerships took 84 MB of a budget of 188 MB, and memory outside the accounts grew to 72 MB.
- **What stays:** Further senders of a series that exists are never refused, and each of up to eight takes an ownership.
- **Test:** `TestChurnThroughSeveralSendersLeavesMemoryForWrites`.
- **Cost:** By calculation, OTLP series with removed labels get `too-many-series` beyond these multiples of the default limit on active ones, within a lateness window and 10 minutes: 2.3 with one sender, 1.6 with a pair, 0.9 with four replica names, and 0.5 with eight.
