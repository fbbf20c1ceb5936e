# The test of a rate-limited history raced with the end of that history

- **Found by:** a full run of CI on a starved machine.
- **Showed as:** in `TestRateOfAHistoryLoadHoldsNoOtherTenantsWatermark`, a request got `tenant-rate-limit` for 3 minutes.
- **Cause:** the test was wrong, not the product. A history is exempt from the rate only while the watermark waits for it. Once its sender is within the lateness window, the cluster becomes current, and the rate applies again. The last of the test's requests had only the newest 5 minutes. It was admitted only if no epoch opened between it and the previous one.
- **Fix:** each request has 15 minutes, so the sender is outside the window until its last.
- **Test:** that test, with the same samples and assertions.
- **Cost:** none.
