# Four replicas doubled every scrape

**Found by** a model's independent test.

**Symptom.** Four senders that differ only in a replica label scraped every 60 s, 15 s apart. Two scrapes of each interval were saved, for good.

**Cause.** A series tracks three senders, and a further one replaced the standby that was heard least recently. So each was replaced before its second value, the interval was never learned, and with the assumed 20 s the elected sender always looked overdue.

**Fix.** From cluster version 6, while the interval is unknown, a further sender replaces the newer standby, so the older one stays until its second value, for up to 65 minutes. Dropping the samples of untracked senders was rejected: it loses those of jobs that have a new replica label at each run.

**Test.** `TestManyReplicasSaveOneScrapePerInterval`.

**Cost.** None. If the kept standby dies after its first scrape and over three others remain, the doubling can last for those 65 minutes.
