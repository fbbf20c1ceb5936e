# An import dropped samples of a single sender

- **Found by:** a model's independent tests, interfaces/08 and storage/04. No release has it.
- **Showed as:** an import reported success, and lacked samples that filled the gaps of an earlier file, or irregular ones at the edge of a file.
- **Cause:** the deduplication of imports took every stored sample for another sender's, and the gaps of a sparse run for the scrape interval.
- **Fix:** a run loses samples only with evidence of another sender: most of its close samples, and at least two, lie between consecutive stored scrapes, or it is within the lateness window of an election that has another sender. The stored samples bound the interval too. Two files of one sender that alternate scrape by scrape still looked like a pair, so a partition now also lists the series that only their creator has written, and never deduplicates those.
- **Test:** `TestImportsOfOneSenderLoseNothing`.
- **Cost:** two replicas can overlap by a sample at the edge of a run. The list has the newest 1,024 ranges of series, and none from before cluster version 2. For other series the timestamps decided, until [cluster version 6](imports-guess-pairs-from-timestamps.md).

A restore still dropped an irregular sample at the start of its last minute (a model's independent test, maintenance/05). Its samples have no sender, so any election counted as another sender's. That evidence now needs a stored sample that follows a close one. The test is `TestRestoredPageThatContinuesTheStoredSamplesLosesNothing`.
