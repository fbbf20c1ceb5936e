# Printing changes some rare expressions (open)

**Found by** a model, which compared trees before and after printing, for edge cases and about 145,000 random expressions.

**Symptom.** Rules, and queries that expand a recorded name, evaluate the printed text. These were seen in the printer, not on a running node:

| Expression | Printed |
|---|---|
| `x[1.0005]`, `x offset 0.0005` | Without the fraction of a millisecond. `x[0.0005]` no longer parses |
| `x offset 200d3ms` | `200d2ms`: the parser's float64 is some nanoseconds short |
| `x offset +(1m) * 2`, `x offset --1m * 2` | Without the redundant signs, which moves the factor into or out of the offset |
| `sum by ("inf") (x)`, or `"nan"` or `"without"` | Unquoted, which does not parse |

**Cause.** Prometheus's printer is meant for display.

**Attempts.** `ConvertDurationLiterals` does not cover them: no flag of the tree controls this output. A fix needs a complete printer of our own, or the evaluation of trees. Neither was tried.

**Test.** `TestPrinterChangesRareExpressions` in `internal/rules/rewrite`, an expected failure.
