# Ended OTLP series filled the memory, and stopped all writes

- **Found by** a model's independent test. Releases 4df59eb and 518354f have this bug.
- **How it showed:** A tenant within its limit of 20,000 active series sent 2.7 million OTLP series of one value and a stale marker to a node of 256 MiB. All tenants then got 503, the watermark stood, and nothing expired.
- **Cause:** Each series keeps its ownership for the lateness window. Beyond their share, only writes ahead of the watermark were refused.
- **Fix:** New OTLP series get `too-many-series` at 1.5 times the share, and at 1.25 times for the tenant that has added most of the excess. A 503 would hold the watermark that frees them. Only the memory that expires counts: the history of instruments does not, and would have refused new series for good.
- **Failed attempt:** Counting the ownerships of senders and former streams too. A model's independent test showed that one replacement of the Collectors then refused all new series at 60% of the limit on active ones. Only one ownership for each series counts (`TestReplacedPodsDoNotCountAsFurtherSeries`), so churn through several replicas [filled the memory again](churn-through-replicas-stops-all-writes.md).
- **Test:** `TestOwnershipsOfOneTenantLeaveRoomForTheSeriesOfAnother`.
- **Cost:** A node takes about one OTLP series for each 180 bytes of `--memory-limit` within a lateness window and 10 minutes, by calculation; 3.5 times its default of active series. Two tenants together can use up the room of a third.
