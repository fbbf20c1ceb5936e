# An export of `ALERTS` lacked the step at its watermark

- **Found by:** a model's independent test.
- **Showed as:** A job exported `ALERTS` in consecutive ranges of 15 s, each with `min_watermark` at its end. It got none of 4 samples, with status 200 and no warning.
- **Cause:** An alert's step is written after its pane is published. A query reports that as an info, and the export looked only at warnings.
- **Fix:** A read that names `ALERTS`, or has `min_watermark`, tries later epochs until the step is written, for up to a pane. Other reads get the header `X-Panedb-Warning`.
- **Rejected:** A refusal, which a read up to the present would meet in every pane. Waiting in every read without a metric name, which would delay ordinary remote reads beside any waiting alert.
- **Test:** `TestRawReadWaitsForTheNewestStepOfAlerts`.
- **Cost:** Such a read waits for about a second after each pane's end, and for up to 15 s before its refusal if an alert has just begun to wait.
