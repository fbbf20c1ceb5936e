# Regular expressions bypassed their limit

- **Found by:** a model's independent test, limits/03, limits/04, limits/14.
- **Showed as:** One request with a comment after `=~`, or with `match[]` for rules or a deletion, took over twice `--memory-limit`.
- **Cause:** The measurement took a comment for the pattern, and two endpoints called the parser directly. The patterns of `label_replace` were limited only one by one.
- **Fix:** Comments are skipped, every endpoint parses through the engine, and those patterns also have a total. A deletion that is already logged replays as before.
- **Test:** `TestComplexQueriesAreRefusedBeforeEvaluation` in internal/query, `TestEverySelectorIsChecked` in internal/api.
- **Cost:** More refusals with `query-too-complex`.
