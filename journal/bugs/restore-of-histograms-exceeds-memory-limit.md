# A restore of native histograms exceeded the memory limit

**Found by** a model's independent test, tools/01.

**Symptom.** Restoring an hour of 1,000 series of 160 buckets took a node with `--memory-limit=256MiB` to 279 to 288 MiB. An import of histograms with 1,000 mostly empty buckets took it to 467 MiB.

**Cause.** Four pages at a time each held up to 32,768 decoded histograms of any size, and a whole decoded series. `Append` copied them and charged nothing, also for recording rules.

**Fix.** A series is decoded 1 MiB at a time. `Append` charges histograms to `--write-memory` and saves them in parts of 1/16 of it, at most 16 MiB, and a page holds no more than one part. The two cases now peak at 179 and 181 MiB.

With 40 busy processes on its 16 cores, the node still peaked at 201 to 307 MiB in six runs, and the test failed now and then. Merges grew a new buffer for every frame of histograms, 58% of all allocation. They now reuse one, and twelve such runs peaked at 178 to 189 MiB.

That made the failure rarer, but one later run on an overloaded machine peaked at 257 MiB; 56 runs beside busy processes did not repeat it (at most 214 MiB). Only reads waited for the collector. Restores and merges of histograms now wait too. In a build whose background collector is off, the peak fell from 1,391 MiB to between 218 and 221 MiB (three runs). That version also measured the memory for each row of a checkpoint, which stalled writes for 59 s on a full node (merges/01). Now only merges of blocks wait, once per MiB.

**Test.** `TestNodeStaysWithinItsMemoryLimit/imported_histograms`, `TestAppendSavesHistogramsInPartsWithinTheWriteMemory`, `TestLongSeriesOfHistogramsIsDecodedInParts`, `TestMergeOfHistogramsWaitsForTheCollector`.

**Cost.** More, smaller log entries. In single runs on a busy machine, one restore took 7 s instead of 14 s, and one with 1,500 buckets 33 s instead of 23 s. Above 80% of the limit, that work forces a collection for each 5% of the limit that the node allocates; not measured.
