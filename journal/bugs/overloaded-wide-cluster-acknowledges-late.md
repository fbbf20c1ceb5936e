# An overloaded wide cluster acknowledges its first writes late (open)

48 nodes with `--memory-limit 512MiB` share four cores, and create 1.5 million series. One run had acknowledged almost nothing for a minute. With `panedb loadgen cluster --workload kubernetes --hosts 3000 --history 40s --panels 0`, release bbeab1f did so for 15 s.

512 requests were in flight, each with a session on about 45 leaders. Three kinds of work grew with their delay:

| Cause | Change |
|---|---|
| A session that was not committed within 100 ms was polled every 100 ms | A poll is answered only when a command has completed. The first reply still comes after 100 ms, because it releases the message's memory |
| Each delivery also ran a timer every 100 ms | The interval grows with its age |
| 512 MiB allow 838,000 series, and below a million free ones each message asked about 5 peers for their counts | A node runs one survey at a time, for all claims that wait. Serving them fell from 5.1% of a profile to 1.1% |

The load took 38 s before (one run), 37 s with the first change, and 32 and 30 s with all.

- **Rejected:** verifying small limits only when they are nearer. They could then be exceeded.
- **Left:** the first 512 requests need over the 8 s of `--write-timeout` from four cores, and all advance at once. So for 10 s none is acknowledged, and each is sent again. The profile is flat: three nodes need 28 CPU-seconds for this load and 48 need 120, of which TLS handshakes are a tenth at the start. A limit on each node's concurrent requests with new series would acknowledge some earlier, and was not built.
