# An invalid `--web-config-file` makes OTLP senders drop their samples

- **Found by:** a model's independent test. Release 60c1749 has it.
- **Shows as:** The file is read for each request. While it had a misspelled key for 15 s, writes got 500, and a Collector with default retries lost 13 of 15 scrapes. OTLP retries only 429, 502, 503 and 504.
- **Cause:** That status comes from the library that reads the file. Only its 429 was replaced by 503, and reported to the watermark.
- **Fix:** Its 500 becomes 503 too; the node's own handler gets the plain writer, and keeps its statuses. The same run then lost no scrape.
- **Regression, undone:** At first that 503 was reported to the watermark too. A model's independent test showed that one node's typo then held a page for over 630 s, and the cluster's watermark after 9.5 minutes, although the senders had retried on other nodes.
- **Open:** So the watermark does not wait. After 13 minutes with an invalid file on the only node, 330 of 1,680 retried samples were too late, and `absent_over_time` paged after 95 s, both as before the fix. The undone report was the attempt at that.
- **Test:** `TestInvalidWebConfigAnswersWritesWith503`.
