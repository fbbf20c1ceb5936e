# The end of a deletion removed a sender's later samples of a recorded name

- **Found by:** a model's independent test, with no fault. A sender wrote a metric whose name a recording rule has too, as while rules are moved from Prometheus.
- **Showed as:** its 16 late samples got 204 during a pending deletion, were visible, and were gone after it.
- **Cause:** the rule's points through the deletion's watermark are stored after it has begun, so its end removed every sample of those names, whoever had written it.
- **Fix:** from its beginning, each partition lists the samples that clients write in those series, and the end spares them. A deletion that begins late also lists the unsettled samples that are there, since no rule has stored those.
- **Rejected:** listing the rules' points instead, which costs memory in every deletion and not only in this case.
- **Test:** `TestEndOfADeletionRemovesThePointsOfRulesAndNoSampleOfAClient`, `TestDeletionsRemoveExactlyWhatPrecededTheirFirstAttempt`.
- **Cost:** a write that creates series matches them against the selectors of such deletions. If the list reaches 16,384 timestamps, the points after the first that it lacks stay. It needs cluster version 6.
