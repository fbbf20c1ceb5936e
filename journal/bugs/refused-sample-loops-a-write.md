# A refused sample of a paused series made a write loop for ever

**Found by** a model's independent test.

**Symptom.** An export had a point that got `otlp-collision` on a series that had been idle for 3 minutes, and one new series. It was never answered, and the node synced its log thousands of times a minute.

**Cause.** A leader admits paused series first, in a command of their own, and then has the share sent again. A refused sample leaves its series inactive, so each attempt was the same. The loop had no delay, and did not check its context.

**Fix.** The reply to such a command lists its refusals, and the receiving node removes those samples. It uses the existing reply with samples to retry, which an old node takes for a failure. The loop also checks its context, and backs off after 32 attempts. Letting a refused sample activate its series was rejected: refused streams would hold the series limit, and a sample before the retention creates no series to activate.

**Test.** `TestRefusedSampleOfAPausedSeriesDoesNotBlockNewSeries`.

**Cost.** None.
