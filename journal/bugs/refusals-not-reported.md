# Some 503s did not protect their sender's backlog

- **Found by:** a model's reading, as suspicions beside watermark/03.
- **Showed as:** Not seen in a cluster. After 10 minutes the backlog would have been too late.
- **Cause:** The 503 of `rate_limit` is written before the node's handler. All chunked requests of one host had one key, so any success ended the refusal of another.
- **Fix:** The first is reported. The key of a chunked request has a hash of its first 512 bytes.
- **Test:** `TestRateLimitAnswersWritesWith503` and `TestChunkedWriteDoesNotEndTheRefusalOfAnother`.
- **Cost:** One allocation for each write.
