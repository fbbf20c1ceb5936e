# `@ end()` read a window past the watermark

- **Found by:** a model's independent test, connectors/06.
- **Showed as:** In a panel that ends at the clock, `rate(x[1m] @ end())` was 0.66 for 1 at every step, and `topk` over a shorter window was empty.
- **Cause:** The steps stopped at the watermark, but `end()` stayed the requested end, so its window lacked the newest samples.
- **Fix:** `end()` stops at the watermark, as the time of an instant query does.
- **Test:** `TestWatermarkClampsEverySubexpression` in internal/query.
- **Cost:** None.
