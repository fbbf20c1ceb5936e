# The label APIs omitted a recorded series

**Found by** a model's independent test.

**Symptom.** A rule recorded `max_over_time(memory[1h])`, and a pod had ended 30 minutes ago. The values of `pod` in the last 5 minutes lacked it, unless the request had a `match[]`.

**Cause.** The lists assumed that a rule takes its labels from series of the same range. A window, an offset or the lookback takes them from older ones.

**Fix.** The names or values of that older range are listed too, and the rules are evaluated for only those that are missing. Evaluating every rule for every such request was rejected for its cost.

**Test.** `TestLabelAPIsListTheLabelsThatARuleTakesFromOlderSamples`.

**Cost.** In a cluster with recording rules, a second listing for a request with `start` and without `match[]`, and an evaluation for the series that have just ended. Not measured.
