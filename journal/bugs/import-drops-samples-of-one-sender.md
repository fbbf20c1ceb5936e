# An import dropped samples of a single sender

- **Found by:** a model's independent tests, interfaces/08 and storage/04. No release has it.
- **Showed as:** an import reported success, and lacked samples that filled the gaps of an earlier file, or irregular ones at the edge of a file.
- **Cause:** the deduplication of imports took every stored sample for another sender's, and the gaps of a sparse run for the scrape interval.
- **Fix:** a run loses samples only with evidence of another sender: most of its close samples, and at least two, lie between consecutive stored scrapes, or it is within the lateness window of an election that has another sender. The stored samples bound the interval too.
- **Test:** `TestImportsOfOneSenderLoseNothing`.
- **Cost:** two replicas can overlap by a sample at the edge of a run. The store has no senders, so two files of one sender that alternate scrape by scrape still count as a pair.
