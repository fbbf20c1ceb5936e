# A request that could never succeed stopped the watermark for good

A regression of 4df59eb5, which [removed the bound of 20 minutes](long-refusal-loses-a-minority.md). Before, the same requests stopped it for about 12.

- **Found by:** a model's independent review. A search through every error of the write path then gave the triggers.
- **How it showed:** a healthy cluster, and one sender that retries. From minute 9.5 on, the watermark and all tenants' alerts stand.
- **Cause:** every 503, and every disconnect after 1 s, counted as a fault of the cluster.

| Request | On real nodes | Now |
|---|---|---|
| 20,000 series that each begin and end at once, of a tenant with a limit of 100 | 503 after `--write-timeout`, 5 times, and then a final reply. Near a limit, one commit admits a few series | No fault |
| 5 million samples, from a client with a timeout of 1.2 s | Never completes | No fault; the watermark is 6 s old after 11 minutes |
| Larger than the node's budget, under a `--write-memory` above `--memory-limit` | `memory-in-use`, 17 times of 17. Its retries also paused all writes, and the watermark was 127 s old after 11.5 minutes | No fault; 6 s |
| One histogram that exceeds a log entry | By reading; with a `--memory-limit` of 4 GiB it gets 400 first | No fault |
| Deltas in a full window, beside a saved sample over 200 s older | By reading, and in a test: the hold for the saved sample kept the watermark from the advance that the deltas waited for | Only unconfirmed samples hold |
| Four uploads of 8 s that together exceed `--write-memory` | They abort each other, and 1 of 20 attempts succeeds | Unchanged: the memory is full, which is an overload, and [such a sender keeps its samples](aborted-upload-loses-backlog.md) |

- **Fix:** `hasOwnFailure` in `internal/ingest/refusal.go` uses what the request has measured, and no list of triggers. A timeout is the cluster's only if a leader has failed one attempt, if an attempt took 1 s, or if the decoding took over 1 s plus 1 s for each 16 MiB. So a request that loops for any other reason holds nothing either. A refusal of memory is the request's own if it has over a fifth of the budget, which no default allows, and more than all other requests together. Such an outcome also ends the protection that earlier attempts have started: the retry after a client's timeout meets the memory of its own previous attempt.
- **Not built:** the old bound, which loses the samples of a long overload.
- **Tests:** `internal/ingest/own_failure_test.go`.
- **Cost:** an overload in which each step stays under 1 s does not protect a request that needs more steps than its timeout allows.
