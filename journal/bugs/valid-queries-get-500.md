# Valid PromQL got status 500

- **Found by:** a model's independent test, answers/02, limits/06, answers/05, rules/33.
- **Showed as:** `time()` in the parameter of a window function, `\ufffd` in a string, and a repeated range-vector query after a deletion.
- **Cause:** The compiler pushed down a parameter that partitions take only as a constant. The normal form printed U+FFFD literally, which the lexer refuses. Only vector roots were repeated when a maintained answer could not be refreshed.
- **Fix:** Such calls, and anything else that a partition rejects, run over raw samples. U+FFFD is escaped, also in the texts that rules print, where it had left a recorded name empty. All roots share `evaluateRoot`.
- **Test:** `TestValidQueriesAreAnswered` and `TestRepeatedRangeVectorFollowsOldChanges` in internal/query, `TestRuleSelectsTheReplacementCharacter` in internal/rules.
- **Cost:** None known; speed was not measured.
