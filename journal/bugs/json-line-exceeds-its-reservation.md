# A JSON line took many times its reservation

- **Found by:** a model's independent test, twice.
- **Showed as:** a line of 10 MB with arrays nested 250 deep, 44 KB with gzip, took a node of 512 MiB past 1,536 MiB. Three lines with a histogram of 3.5 million empty spans took it to 1,067 MiB.
- **Cause:** the estimate counted commas and colons, but each bracket is a parsed value too. A histogram is one string for the parser, and was decoded within twice its length.
- **Fix:** brackets count, and a line with over 65,536 is malformed, so that it gets 400 instead of a 503 that its sender would repeat. Each histogram reserves its worst case before it is decoded, and its real size afterwards.
- **Rejected:** the worst case for all histograms of a line at once. An ordinary line of 1 MiB would exceed the write memory of a small node.
- **Test:** `TestLineIsReservedBeforeItIsDecoded`.
