# A pair with an interval over 20 minutes saved every scrape twice

- **Found by:** a model's independent test, senders/01. No release has it.
- **Showed as:** two replicas that scraped every 30 minutes, 14 minutes apart, doubled `sum_over_time`.
- **Cause:** an election with one sample expired after a lateness window, before the other replica's first sample.
- **Fix:** it waits 65 minutes, as one with two senders does.
- **Test:** `TestPairWithPhasesBeyondTheLatenessWindowIsDeduplicated`.
- **Cost:** series with one sample and no stale marker keep their elections longer, until [eviction](elections-of-ended-series-block-writes.md).
