# Printing changed some rare expressions

**Found by** a model, which compared trees before and after printing, for edge cases and about 145,000 random expressions.

**Symptom.** Rules, and queries that expand a recorded name, evaluate the printed text. These were seen in the printer, not on a running node:

| Expression | Printed |
|---|---|
| `x[1.0005]`, `x offset 0.0005` | Without the fraction of a millisecond. `x[0.0005]` no longer parses |
| `x offset 200d3ms` | `200d2ms`: the parser's float64 is some nanoseconds short |
| `x offset +(1m) * 2`, `x offset --1m * 2` | Without the redundant signs, which moves the factor into or out of the offset |
| `sum by ("inf") (x)`, or `"nan"` or `"without"` | Unquoted, which does not parse |

**Cause.** Prometheus's printer is meant for display.

**Fix.** `compiler.FormatExpression`, a printer of 150 lines, replaces it wherever a text is evaluated. It prints a duration as seconds unless its usual form parses to the same nanoseconds, and puts every operation of a duration in parentheses. It also gives the key by which alert rules share an evaluation, where `x[1s]` and `x[1.0005]` were equal.

| Option | Outcome |
|---|---|
| Change the tree so that the library prints it exactly | The earlier fix, for duration literals. No flag of the tree controls signs or quotes |
| Parse the printed text again, and evaluate the source unexpanded if the trees differ | Not built. Matchers, risks and the order of rules all need a rewritten text, so each would need a second path |
| Print it ourselves | Chosen |

**Test.** `TestFormattedExpressionsParseToTheSameTree` (seeded), `FuzzFormatExpression`.
