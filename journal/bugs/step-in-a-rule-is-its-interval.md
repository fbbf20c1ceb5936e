# `step()` in a rule was the group's interval

**Found by** a model's independent test, senders/04 of the last tests of clients.

**Symptom.** `[max_of(4 * step(), 1m)]` read 4 minutes in a rule, where Prometheus reads 1.

**Cause.** Rules are evaluated as range queries, whose step became the value of `step()`.

**Fix.** The queries of rules compile with a `step()` and `range()` of 0, as instant queries do.

**Test.** `TestRulesMeanTheSameAsInPrometheus`, case `durations`.

**Cost.** Such rules change their results at the upgrade, and one with the window `[step()]` fails, as in Prometheus.
