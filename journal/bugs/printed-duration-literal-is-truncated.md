# A duration literal lost a millisecond in rules

**Found by** a model's independent test, collectors/06.

**Symptom.** With a value of 4.1, `x > bool 4100ms` was 0 in a query, but 1 in a rule or over a recorded name.

**Cause.** Rules and expansions are printed and parsed again. Prometheus's printer truncates the literal to `4s99ms`, also in a duration expression such as `[10 * 4100ms]`.

**Fix.** `newRule` and `parseQuery`, which parse every tree that is printed for evaluation, make such literals print as seconds. The displayed query, the generator URL and `/api/v1/format_query` keep Prometheus's text. The compiler's normal form already prints numbers. [Rarer changes](printer-changes-rare-expressions.md) remain.

**Test.** `TestDurationLiteralKeepsItsValue`, `TestDurationLiteralsPrintExactly`.

**Cost.** One more walk of each parsed tree.

**Replaced** by [an exact printer](printer-changes-rare-expressions.md), whose tests cover this case.
