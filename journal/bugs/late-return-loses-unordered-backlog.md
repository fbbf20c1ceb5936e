# A backlog that spans a restart loses samples

- **Found by:** a model's independent test, delays/12.
- **How it showed:** Two producers were silent across a restart, returned 540 s behind, and sent their backlogs within 100 s, newest first and series by series. 80 and 15 of 2,140 samples got `sample-too-late`. Release f86673b loses the same ones.
- **Cause:** Since [a fix of a stopped watermark](returning-producer-holds-watermark.md), `hasOwnGap` disables the hold in `producer.getHold`, even while the backlog is filling that gap.
- **Fix:** **Still open.** None was attempted. Undoing that fix would let any returning producer stop the watermark of a healthy cluster for 100 s. Clearing `hasOwnGap` at a write into the gap is left to try.
- **Test:** `delays/12` in test/known is the expected failure.
