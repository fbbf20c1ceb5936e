# A delayed producer lost its backlog in an outage just after a history load

- **Found by:** a model's independent test of alerts, as a failure of its set-up in one run of three.
- **How it showed:** a new cluster loads 15 minutes of history, and one host stays 9 minutes behind. About 20 s later the node is killed for 75 s. That host's next scrape got `sample-too-late`.
- **Cause:** during a history load, silence is measured in event time, so that a producer which ended within the history is not awaited. The host therefore counted as silent for 9 minutes until a scrape arrived in a current cluster, and the outage came first. A simulation showed that in 16 of 600 timings; the real run was not traced.
- **Fix:** a producer within the lateness window keeps its real silence if its last scrape arrived at under ten times the clock's rate. 2 of the 600 are left, in which no scrape has shown that yet.
- **Failed:** requiring that scrape to be on schedule. The first live one after a burst seldom is.
- **Test:** `TestDelayedProducerIsAwaitedAfterAnOutageAtTheEndOfAHistoryLoad`.
