# Churn through several replicas stopped all writes

- **Found by:** a model's independent test. It is a regression of commit 7f5fa4e0.
- **How it showed:** A tenant within 20,000 active series sent 724,000 short OTLP series with a removed label through three replicas, to a node of 256 MiB. All tenants then got 503, also 6 minutes later.
- **Cause:** The limit on new OTLP series counted one ownership for each, and every sender has another. The memory was full at 0.6 shares by that count.
- **Fix:** The ownership of a series counts whole, and that of each sender half, since a sender adds no index entry and no sample. The same load is refused from 588,000 series, and other tenants write on. Only the leader's admission changes, so it needs no cluster version.
- **Failed attempt:** Counting half of all ownerships. The writes still stopped, at 696,000 series: the ownerships took 84 MB of a budget of 188 MB, and memory outside the accounts grew to 72 MB.
- **Regression:** The first fix counted three quarters of all. A model's independent test then had new series refused beside a constant set at 70% of the limit on active ones, after two rollouts of a pair, and at 55% behind eight gateways. Both pass now. Its test allowed 1.8 shares for any number of senders, and now expects 1.9 for two, 2.1 for three and 2.5 for eight.
- **Review of that test:** It is weaker, and the difference is real. With four replicas, 7 of 149 writes of a quiet tenant failed during the load, against 66 of 144 without recovery on release 60c1749. With five, the first fix had no 503, and this one 62 for the noisy tenant. Both recover. A 503 under such churn was preferred to lost series in ordinary rollouts.
- **What stays:** Further senders of a series that exists are never refused. The lists of former streams do not count either, because they had made one replacement of the Collectors refuse new series. So churn in which each series has two successive streams still stops all writes: another test showed that at 692,000 series, with 269 of 256 MiB. No fix was tried for that.
- **Test:** `TestChurnThroughSeveralSendersLeavesMemoryForWrites`.
- **Cost:** By calculation, OTLP series with removed labels get `too-many-series` beyond these multiples of the default limit on active ones, within a lateness window and 10 minutes: 2.3 with one sender, 1.75 with a pair, 1.2 with four replica names, and 0.7 with eight.
