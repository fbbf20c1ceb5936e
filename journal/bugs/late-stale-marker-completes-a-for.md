# A late stale marker of one pod completed the `for` of another

- **Found by:** a model's independent test.
- **How it showed:** The info series of one pod changed a label, and the stale marker of the old series came 80 s late. Meanwhile a join failed for all pods. Another pod's condition held at two single steps a minute apart, and paged although it had `for: 45s`.
- **Cause:** A failed step changes no alert, so it counts toward a `for`. It was confirmed for every row whose own inputs were current, but a failure depends on all inputs of the rule.
- **Fix:** A pending alert waits at a failed step while the rule awaits any input from that step or earlier.
- **Rejected:** Holding all alerts there. Only a `for` turns a provisional failure into a false page; the other differences are corrected afterwards.
- **Not changed:** The same test expected another pod's start, whose condition held at the failing steps, within 20 s. If the marker never comes, those steps do fail, and A3 forbids that start. The two histories are equal until the marker arrives, so the start follows it.
- **Tests:** "steps that fail until a late stale marker arrives complete no for" and the scenario after it, in `internal/rules/alerting/testdata/waiting.txt`.
- **Cost:** After a failed step, the pending alerts of a rule are as late as its slowest input.
