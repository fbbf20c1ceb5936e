# The install of a backup without a watermark follows its newest sample (open)

- **Found by:** a model's reading of the code. It was not reproduced.
- **Trigger:** a backup is taken before the source's first watermark, and is restored by files. If its newest sample is over a lateness window ahead of a sender of history, that sender then gets `sample-too-late`.
- **Cause:** if no checkpoint has a watermark, `coverInstalled` in `internal/backup/restore.go` moves the watermark to the newest sample of any partition. A restore by samples [stops at the slowest series](restore-follows-current-sample.md), but an install reads no samples.
- **Test:** none.
