# A default OTLP export was refused as too large

**Found by** a model's independent test, clients/09.

**Symptom.** A 1 GiB node gave 400 to 9,000 histogram points in 4 MB, and to 2,000 float histograms in a remote write.

**Cause.** All 18 samples of every point were held at once. A remote-written histogram kept the charge for its worst-case decoded size.

**Fix.** An OTLP request is parsed and checked whole, then translated and saved in parts, oldest first. A histogram's charge is reduced to its decoded size.

**Test.** `TestOTLPRequestLargerThanWriteMemoryIsSavedInParts`, `TestFloatHistogramsAreChargedByTheirSize`.

**Cost.** None for requests that fitted before.

## A default Collector and a large target

**Found by** a model's independent test, which let the Collector scrape one target of 100,000 series. Its `batch` processor has no maximum by default, so each scrape is one request. An idle node with `--memory-limit 2GiB` refused every export with 400 `write-too-large`, which the Collector drops.

**Cause.** The parsed request had to fit, and is charged eight times its body.

**Fix.** If it does not fit, the body is indexed without being parsed, and divided into requests of the same encoding, oldest points first. All are parsed once to find a malformed one, and then again to be saved. A request that fitted before takes its former path, unless it left under an eighth of the limit for its translation.

**Rejected on paper.** Dividing in the order of the body is simpler, but a backlog that is ordered by series would move the watermark past its own later chunks. A lower charge only moves the limit.

**Test.** `TestOTLPRequestThatCannotBeParsedAtOnceIsSavedInChunks` compares the samples and the reply with those of a large node. Also `TestMalformedChunkSavesNothing`, `TestChunksKeepTheMessagesOfEqualDeltas`, `TestChunksComeOldestFirst`, `FuzzChunksHaveThePointsOfTheirRequest`.

**Cost.** Such a request is parsed twice. The decompressed body, with up to half of it as slack, and 96 bytes for each point must still fit in three quarters of `--write-memory`.
