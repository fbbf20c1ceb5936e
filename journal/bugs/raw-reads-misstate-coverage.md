# Raw reads stated less than a query

**Found by** a model's independent test.

**Symptom.** The queries of one remote read had different epochs, under the headers of the last. Export, federation and remote read declared the error 0 for series recorded from a sketch. While an alert waited, their `ALERTS` ended 75 s before the stated watermark.

**Cause.** Each query opened its own epoch, and `OpenExport` asked neither `IsApproximate` nor `DescribeCoverage`.

**Fix.** Later queries read the epoch of the first, whose headers cover the selectors of all. A raw read of which a query would warn gets 422 `alerts-incomplete`. An export or a federation whose selectors do not name `ALERTS` has the warning in a header instead: alerts wait in ordinary use, and the exchange of all other series must not stop for that. The first attempt refused with 503. The reproduction's client then repeated its request for two minutes, as any client would, although such a wait can last a lateness window and another `end` avoids it.

**Test.** `TestQueriesOfARemoteReadShareOneEpoch` and `TestRawReadsStateWhatAQueryStates`.

**Cost.** A remote read that names `ALERTS` fails while one that it can select waits. [Other remote reads and federations](waiting-alert-fails-raw-reads.md) failed too at first. A scraper does not read the header.
