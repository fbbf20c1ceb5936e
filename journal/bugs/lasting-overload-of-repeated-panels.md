# Repeated panels beyond the capacity slow the others down (open)

Start `panedb loadgen cluster --workload kubernetes --hosts 3000 --panels 6000 --node-option summary-memory=4MiB` on four cores.
Panels of every size timed out until [the most expensive rescans were refused](../lasting-overload.md). What remains:

- The first minute is a cold start, in which queries still time out.
- The admitted panels had a median of about 50 ms, and the write p99 was 0.15 to 0.36 s. Each owner keeps its scans busy for up to half of the time, whatever the others do.
- Only scans are shed. If the advances of maintained summaries alone exceed the cores, the watermark falls behind instead. That is known only from reading the code.
