# Placement took the profile of another summary with the same fingerprint

- **Found by:** a model's reading of the code. No collision was computed.
- **Effect:** The cache of profiles had only the 64-bit fingerprint as its key, whose hash has no secret. With a collision, `explain` would price, and list the candidates of, another tenant's summary.
- **Fix:** A cached profile is compared with its summary.
- **Left as they are:** A reply dictionary only numbers labels, and a table lists its own groups, so summaries that share one get the same results. Two colliding demands share a rate of reads, which changes only a placement; `explain` compares the summary.
- **Test:** `TestProfileOfAnotherSummaryWithTheSameFingerprintIsNotUsed` plants the collision.
