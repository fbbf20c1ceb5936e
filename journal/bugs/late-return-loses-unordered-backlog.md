# A backlog that spans a restart lost samples

- **Found by:** a model's independent test, delays/12.
- **How it showed:** Two producers were silent across a restart, returned 540 s behind, and sent their backlogs within 100 s, newest first and series by series. 80 and 15 of 2,140 samples got `sample-too-late`. Release f86673b loses the same ones.
- **Cause:** Since [a fix of a stopped watermark](returning-producer-holds-watermark.md), `hasOwnGap` disabled the hold in `producer.getHold`, even while the backlog was filling that gap.
- **Fix:** Eight consecutive writes into the gap restore its hold. A few late scrapes of a returning producer do not. With no fault since the gap began, the sender has only the lateness window, as before.
- **Test:** `TestBacklogThatSpansAFaultIsAcceptedAfterALateReturn`.
- **Cost:** The watermark waits for such a backlog.

**Later.** The holds [were replaced](../watermark-holds.md). What was open here is fixed there, or is [a limit](../watermark-limits.md), and its tests are in `internal/watermark`.
