# Recorded points were joined as rows times steps

- **Found by:** a review of the code (KB8), then a model's independent test, known-rules/10, known-rules/27.
- **Showed as:** A rule whose rows are short-lived took over twice `--memory-limit`, for one query or for storing, and again after each restart.
- **Cause:** A range over the query limit was halved until its parts fit, and the parts were then all held and joined as one matrix, with no reservation. A batch was sized by the series of the previous one.
- **Fix:** Each part becomes samples as it arrives, and is reserved; after a refusal for memory, one part runs at a time. `joinParts` adds the stale markers between parts. A batch that outgrows four times its share, or the budget, is halved.
- **Test:** `TestShortLivedRowsAreNotJoinedAsAMatrix` and `TestBatchOfShortLivedRowsShrinksUntilItIsStored` in internal/rules.
- **Cost:** The parts of such a rule run in sequence; not measured.
