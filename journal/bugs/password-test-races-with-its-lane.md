# The test of a changed Alertmanager password failed now and then

- **Found by:** a model, in repeated runs of the tests on busy cores.
- **Showed as:** `TestChangedPasswordAppliesToTheNextRequest` saw the old password, in 10 of 32 batches of 300 runs.
- **Cause:** the test. `Dispatch` reads the URLs. The test released the second alert before that call, and a lane that was still finishing the first request took it.
- **Fix:** the test also calls `Dispatch` before it releases the alert. It then passed 9,000 runs.
- **Cost:** None.
