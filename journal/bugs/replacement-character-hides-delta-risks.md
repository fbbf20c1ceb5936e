# A rule with U+FFFD had points at steps that OTLP deltas fail

**Found by** a model, while listing the code that parses printed expressions.

**Symptom.** A recording rule had `\ufffd` in a string, and `rate` over deltas of one job. `r` had 9 points, and `r{job="shop"}` had 14.

**Cause.** The printer leaves U+FFFD unescaped, and the lexer refuses it. Only the query engine escaped it, so `listDeltaRisks` could not parse the rule's text and listed no risk.

**Fix.** `setTree` escapes the text for all its readers.

**Test.** `TestDeltasFailARuleWithTheReplacementCharacter`.

**Cost.** None.
