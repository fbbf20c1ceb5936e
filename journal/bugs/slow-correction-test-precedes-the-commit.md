# The test of a slow correction failed now and then

- **Found by:** a model, in repeated runs of the tests on busy cores.
- **Showed as:** `TestSlowCorrectionDelaysNoOtherRule` found no notification of the other rule, in 40 of 55 batches of 30 runs. One more batch never ended.
- **Cause:** the test. An alert is listed before its batch has committed it, and sent only afterwards. The test dispatched once, as soon as it was listed. If the commit came just after that dispatch, the test waited forever for the queue to empty.
- **Fix:** it waits until the commit has released the change. The assertions are unchanged.
  - Failed: dispatching until something is sent. It passed 1,770 runs, but could still hang.
- **Cost:** None.
