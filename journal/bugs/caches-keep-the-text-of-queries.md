# Caches kept the whole text of a query, and stopped all writes

- **Found by:** a model's independent test.
- **Showed as:** One tenant sent `sum by (lN) (x)` with a comment of 900 KB, one at a time, for 25 s. A node of 256 MiB then refused every write of every tenant for minutes.
- **Cause:** The parser's names are substrings of the text. Summaries, plans and cached patterns kept such a name, and with it the text, but counted only the normal form. They did not count the names of a grouping either.
- **Wrong guess:** After the names of a grouping were copied, the same load with `x / on (lN) x` still stopped the writes. The names of the join seemed the cause, but copying them changed nothing. A heap profile showed a second one: a maintained answer keeps its last request for a handover, and did not count it.
- **Fix:** Every string of a tree is copied after the parse. The caches count the grouping, and an answer counts its request. The two loads now peak at 61 and 123 MiB, and a write follows at once.
- **Tests:** `TestAnswerCountsTheQueryThatItKeeps`, `TestTreesAndCachedPatternsDoNotKeepTheirTexts`, `TestTextBytesIncludeTheGrouping`.
