# Client compatibility

## The specifications

The receiver was read against remote write 2.0 (which restates 1.0's rules), OTLP/HTTP and Alertmanager's `alerts_api.md`.

| Mismatch | Decision |
|---|---|
| OTLP requires a `google.rpc.Status` in the request's encoding for every 4xx and 5xx. A 401, and the 503 of a starting node, had the query API's JSON | Fixed. The 401 of basic authentication still comes from exporter-toolkit, as plain text |
| Alertmanager expects a resolved alert to be resent for 5 minutes. It was sent once | Fixed. Only a node whose evaluation has advanced since the last resend does it: one that is cut off could otherwise end an alert that its successor has fired again |
| Remote write 2.0 forbids 2xx if an exemplar was not written | Kept 204, with `Exemplars-Written: 0`. The write API ties 204 to the samples, and a 400 for each such batch would hide real refusals |
| OTLP recommends 413 over the size limit | Kept 400, as on the other write endpoints. Neither is retried |

## Too-late samples of unknown series

Apply created a series before it judged the sample, so a backlog past the lateness window left empty
series in the index and took the quota of `--max-active-series` from valid ones in the same second.

- Skipping the creation at apply was not built: the quota is charged before the proposal, and the keys would still enter the log.
- Chosen: the leader's "labels needed" reply carries its watermark, and the receiving node refuses
  those samples. It adds no round trip. The leader reads the watermark before it resolves the series.
  In the other order, a saved sample could be applied between the two and then be refused instead of acknowledged as a duplicate.

A barrier between that reply and the apply can still leave an empty series. The series and label APIs list only series with samples.

## Following the docs as a new user

| Obstacle | Fix |
|---|---|
| With another server on port 9090, `demo` waited without a message: that server answered `/-/ready` for the dead node. The first fix checked the reply's text, which a second panedb still passed | The wait fails on any node's exit, and prints its last log line |
| Public rule files end in `.yml`, and the quick start's glob skipped them silently | The glob takes both |
| Ctrl-C in the demo ended with connection errors | An interrupted demo prints a report only if it has a wrong answer |

A count over all series was 1,513 on panedb and 1,495 on Prometheus 3. The 18 were the state series of six alerts, which only panedb evaluated.
