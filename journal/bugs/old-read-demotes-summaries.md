# One read of an old time dropped the tiles of other summaries

- **Found by:** a model's independent test, answers/10.
- **Showed as:** After `sum(load)` at `time=0`, three panels were demoted with `malformed encoding`.
- **Cause:** The age of the read set the corrected steps of the next advance, beyond what peers decode. That failed the whole batch.
- **Fix:** An advance keeps at most 2^20 panes.
- **Test:** `TestReadOfAnOldTimeDemotesNothing` in internal/summary.
- **Cost:** Older panes (182 days at 15 s) are computed again at each epoch.
