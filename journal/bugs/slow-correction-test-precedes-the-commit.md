# The test of a slow correction failed now and then

- **Found by:** a model, in repeated runs of the tests on busy cores.
- **Showed as:** `TestSlowCorrectionDelaysNoOtherRule` found no notification of the other rule, in 1 of 116 runs.
- **Cause:** the test. An alert is listed before its batch has committed it, and sent only afterwards. The test dispatched once, as soon as it was listed.
- **Fix:** it dispatches until something is sent. That must be the same notification, and the correction must still be blocked then.
- **Cost:** None.
