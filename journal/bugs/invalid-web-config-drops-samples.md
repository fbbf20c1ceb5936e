# An invalid `--web-config-file` makes OTLP senders drop their samples

- **Found by:** a model's independent test. Release 60c1749 has it.
- **Shows as:** The file is read for each request. While it had a misspelled key for 15 s, writes got 500, and a Collector with default retries lost 13 of 15 scrapes. OTLP retries only 429, 502, 503 and 504.
- **Cause:** That status comes from the library that reads the file. Only its 429 was replaced by 503, and reported to the watermark.
- **Fix:** Both of its statuses are. The node's own handler gets the plain writer, so that its internal errors hold no watermark. The same run then lost no scrape.
- **Test:** `TestInvalidWebConfigAnswersWritesWith503`.
