# A refusal named half of `--query-max-memory` as its value

- **Found by:** a model's independent test.
- **Showed as:** with a limit of 4 MiB, the 422 of `load[1h]` said `--query-max-memory=2097152`.
- **Cause:** a range vector may read half of what the query has left, and the fan-out printed that as the flag.
- **Fix:** `readSelection` explains the error again, with the flag's value.
- **Test:** `TestRefusalOfARangeVectorNamesTheValueOfTheFlag`.
