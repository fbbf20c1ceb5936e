# Lists of a few long label values were compiled outside the memory budget

- **Found by:** a model's independent test.
- **Showed as:** An export of 1,000 series with SQL statements of 12 KB as labels was always aborted, and took 326 of 256 MiB. Twelve reads with 200 long equalities in `extra_filters[]` took 511 of 256 MiB.
- **Cause:** Both join values to one pattern. Only a list of over 256 values became a hash set; a shorter one was compiled, at over 100 bytes for each character.
- **Fix:** A list of 16 KiB or more is a set too, wherever it is parsed. Long equalities beside a regular expression are matched one by one, until a query text with their pattern is parsed within the budget. The runs now peak at 111 and 39 MiB, and the export is complete.
- **Cost:** Such a list no longer names its partitions or its index entries, as a list of over 256 values never did.
- **Found in the fix,** by a model's independent test: A value with U+FFFD was still compiled, since sets used that character for a dot; they now use a byte that UTF-8 lacks. And the parse counted a value's characters again at each dot, so a query of 600 KB kept a core busy long after its timeout. It now keeps a running count.
- **Regression,** found by another: The first version left long equalities and a regular expression as separate selectors, so 1,000 host names and one pattern exceeded the depth of a query.
- **Tests:** `TestListWithAReplacementCharacterIsASet`, `TestValueWithMillionsOfDotsIsParsed`, `TestFewLongValuesAreASet`, `TestLongEqualitiesAreNotCompiled`.
