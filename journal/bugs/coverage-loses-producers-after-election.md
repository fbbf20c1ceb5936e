# After an election, a tenant's coverage lacked producers

- **Found by:** a model's independent test.
- **Showed as:** During a rolling restart, a third of the answers had 52 to 91 of 100 producers, most of them without the notice about the 5 that lagged.
- **Cause:** A report combined the current leaderships with a survey of up to 5 s before. A new leader reported no producers, which replaced the previous leader's count.
- **Fix:** A partition that a node has gained is surveyed at once. A leader that cannot count, as without an epoch, says so, and the previous count stays.
- **Test:** `TestLeaderWithoutASurveyKeepsTheCountsOfProducers` in internal/tenancy.
- **Cost:** None.
