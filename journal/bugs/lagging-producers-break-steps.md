# Lagging and silent producers break their alerts (open)

**Found by** a model's independent tests, rules/15, rules/26, rules/31, known-rules/02, known-rules/05, known-rules/16, known-rules/19, known-rules/28 and known-rules/29; KB10.

**Symptom.** A new series of a lagging producer never alerts, and a new producer's lag resolves its alert. Steps are skipped or late, `ALERTS` is wrong, and a steady lag raises the node's own alert.

**Cause.** Deferred steps are replayed only for producers that the rule has seen, and not at all for many brief lags.

**Fix.** None has landed; [the attempt](steps-run-before-retries.md) covered these too. For known-rules/02 and known-rules/29 no fix is known: a producer that has ended and one that is 10 minutes late look the same, and A2 forbids resolving the second's alert.

**Test.** The scripts of these names in `test/known/scripts`, as expected failures.

**Cost.** None.
