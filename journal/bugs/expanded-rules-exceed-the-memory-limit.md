# The expansion of recording rules had no bound on its size

- **Found by:** a model's independent test, twice.
- **Showed as:** a query of 8 KB that read one rule of 540 KB 900 times took a node of 512 MiB to 1,164. An alert over a chain of 150 rules, each 400 calls deep, took a node of 256 MiB to 419.
- **Cause:** `rewrite.Expand` bounded only the number of rules, and a condition only that of its selectors. `ListInputs` also copied the path of operators at each level, which is quadratic.
- **Fix:** an expansion stops at 1 MiB of rule text or 500 levels, and the remaining uses read points. A condition lists a rule for all rows below 256 levels. `ListInputs` copies a path only at a selector.
- **Wrong guess:** the bound in the condition alone. The peak was then 239 to 496 MiB, and a heap profile had 125 MB of paths and 30 MB of printed text.
- **Test:** `TestExpansionIsBoundedInTextAndDepth` and `TestChainOfDeepRecordingRulesHasBoundedPaths`.
