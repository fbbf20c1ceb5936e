# The evaluator read a rule's health while a background commit wrote it

- **Found by:** the race detector, in `TestCrashAtAnyWriteOrSendChangesNothing` on a loaded machine.
- **How it showed:** As an occasional failure of that test. No wrong notification was seen.
- **Cause:** After starting a background batch, the evaluator inspected the errors of its rules without their mutex.
- **Fix:** It drops running rules first, as the next iteration did anyway.
- **Test:** That test under `-race`, which shows it only now and then.
- **Cost:** None.
