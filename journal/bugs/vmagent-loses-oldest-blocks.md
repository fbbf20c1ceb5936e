# vmagent loses samples after a network cut of almost the lateness window

- **Found by:** a model's independent test, delays/08.
- **How it showed:** vmagent with default settings was cut off for 575 s. One of its queues retried a minute after the others, and its 7 samples got `sample-too-late`. Release f86673b passed in one run, but vmagent's backoff is random.
- **Cause:** From reading: without a fault of panedb, `isDelayedByFault` is false, so the hold of an open gap is ignored.
- **Fix:** **Still open.** The block is over 10 minutes old when it arrives (575 s plus a backoff of a minute), and panedb has had no fault. Accepting it takes a watermark over 30 s old in a healthy cluster, or a wider lateness window, and the contract forbids both. Raise `--max-lateness` for senders that can be cut off for that long.
- **Test:** `delays/08` in test/known is the expected failure.

**Later.** The open part is [a limit](../watermark-limits.md), with a test that replaces the expected failure.
