# Lists of a few long label values were compiled outside the memory budget

- **Found by:** a model's independent test.
- **Showed as:** An export of 1,000 series with SQL statements of 12 KB as labels was always aborted, and took 326 of 256 MiB. Twelve reads with 200 long equalities in `extra_filters[]` took 511 of 256 MiB.
- **Cause:** Both join values to one pattern. Only a list of over 256 values became a hash set; a shorter one was compiled, at over 100 bytes for each character.
- **Fix:** A list of 16 KiB or more is a set too, wherever it is parsed. Long equalities beside a regular expression are not joined with it. The runs now peak at 111 and 39 MiB, and the export is complete.
- **Cost:** Such a list no longer names its partitions or its index entries, as a list of over 256 values never did.
- **Left:** An export still compiles a page's values if one has the character U+FFFD, which sets use for a dot. That was not run.
- **Tests:** `TestFewLongValuesAreASet`, `TestLongEqualitiesAreNotCompiled`.
