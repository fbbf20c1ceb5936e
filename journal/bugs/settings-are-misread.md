# Settings were ignored or misread without an error

**Found by** a model's independent test.

**Symptom.** `panedb check` accepted a second YAML document that had a syntax error or followed an empty one, and ignored it; so did the ruler API. `1,5TB` was 15 TB, and `max_global_series_per_user: 100.000` was 100. `replica-label:` with no value kept the default, although the docs say that empty turns it off.

**Cause.** Three copies of the check for a second document read one more, and ignored its error. The library for sizes removes commas, and YAML converts a float to an integer. An empty entry meant the default.

**Fix.** `yamlinput.CheckEnd` reads to the end. A size with a comma or a fraction of a byte is refused, and so is a count with a point or a leading zero, which YAML reads as octal. An empty entry is refused if its list has a default, since either meaning can merge or double a pair.

**Test.** `TestBadConfigNamesTheCause` and `TestFileThatWouldBeMisreadIsRefused`.

**Cost.** A file with such a value no longer loads.
