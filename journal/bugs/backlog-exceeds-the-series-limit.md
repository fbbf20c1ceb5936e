# The backlog of short jobs exceeds a series limit

- **Found by:** a model's independent test. It is open, and release 518354f has it too.
- **How it shows:** A sender starts a job of 10 series every 15 s, without stale markers, and has at most 160 active series under a limit of 200. After an outage of 4 minutes, 130 of its 960 samples get `too-many-series`.
- **Cause:** A series is active for 2 to 3 minutes after its last sample *arrives*, and an outage expires none. So all series of a backlog are active together, beside those from before it.
- **Failed attempt:** A write counted in the generation of its timestamps, and in none if they were older. All 960 samples were saved. But a sender that was 4 minutes late then created 10,000 series under the limit of 200.
- **Rejected:** Doing that only for timestamps within an outage. A job that is over its limit anyway would get all its series with its backlog, and a series that exists continues without a check. Answering 503 until series expire: that stops the steady series of the sender for minutes, and holds the watermark.
- **Also rejected,** unbuilt: Raising the limit for delayed samples, in proportion to the outage. A sender that is over its limit would keep the added series, since a series that exists continues without a check.
- **Not built:** A count of the series for each minute of event time in the lateness window.
- **Test:** `TestBacklogOfShortJobsExceedsTheSeriesLimit`, an expected failure.

## With stale markers: fixed

- **Found by:** a model's independent test, as a lead that did not show while each pod had its own `instance`.
- **How it showed:** A deployment replaces 10 pods of one `instance` during an outage of 60 s, with 100 active series under a limit of 150. Of 2,000 values, 200 got `too-many-series`, on one node and on three.
- **Cause:** One request of the backlog has the stale markers of the old pods and the samples of the new. The leader decided on the new series before it had applied the markers.
- **Fix:** If a request has stale markers, its samples over a limit get a second pass once the rest is saved. All 2,000 values were saved in three runs.
- **Test:** `TestBacklogOfARollingDeploymentStaysWithinTheSeriesLimit`.
- **Cost:** A request with stale markers that is really over a limit takes two more round trips to its leaders. Not timed.
- **Left,** from reading: the second pass can precede the news of markers in a partition that another node leads, and markers in another request are not awaited.
