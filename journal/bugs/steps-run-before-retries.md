# Alert steps run before delayed samples arrive (open)

**Found by** a model's independent tests, rules/16, rules/20, rules/27, record/03, record/04, known-rules/03, known-rules/04 and known-rules/21; KB9 and KB11.

**Symptom.** An alert whose series or producer first appears during an outage is never sent. One paused node loses starts and resolves alerts. Faults and 503s fire `absent()` and fleet sums.

**Cause.** Missing evidence counts as completeness: a producer is awaited only if the rule already knows it.

**Fix.** None has landed. One attempt is in the history, as the commit "Make alert steps wait for samples that are on their way", and was undone by the next. It held all alert steps for up to 90 s after a fault, then held each rule for the producers that the fault had delayed, and replayed every deferred step. These cases passed with it, apart from known-rules/02 and known-rules/29. But `TestPromisesHoldUnderFaults` failed in three of four runs on a heavily loaded machine, once with 115 of 134 transitions unsent after 3 minutes. The suspected cause is that one delayed producer holds every rule that its matchers allow, for up to 10 minutes. Next: bound that wait, or land the replay of deferred steps alone.

**Test.** The scripts of these names in `test/known/scripts`, and `known-rules/34` for a minority that lags with no fault. All are expected failures.

**Cost.** In the attempt, a notification took 0.3 s without a fault, up to 29 s after a restart, and up to 89 s after a kill (three nodes, one run).
