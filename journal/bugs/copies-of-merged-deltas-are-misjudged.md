# A pair misjudged which merged deltas are copies

- **Found by:** a model's independent test.
- **How it showed:** Two gateways each added their name as a point attribute, which the write removed: 12 deltas totaled 24. And two pods with aligned intervals sent different histograms through different gateways: every exponential one of the second pod was dropped, and of explicit ones each bucket with an equal count.
- **Cause:** The hash by which [a partition finds the copy of another replica](removed-labels-split-a-pair.md) covered all attributes of the point, but only the float value of one row.
- **Fix:** It covers all values of the point. It omits the attributes that can name a gateway: those with the name of a promoted resource attribute, and the source labels of a rule that sets a replica label.
- **Rejected:** omitting every removed attribute. An agent that splits one export between two gateways would then lose deltas that differ only in a removed `customer`. Omitting those that are constant within a request makes the hash depend on the batching.
- **The hash had 16 bits.** That sufficed for 17 deltas of a millisecond. Once [sums had no such limit](sums-of-merged-deltas-have-no-identity.md), an export of 2,000 that was split between two gateways lost about 15. It now has 32 (`TestExportThatIsSplitBetweenReplicasLosesNoDelta`).
- **A resend of the copy** from before the lateness window got `sample-too-late`, although it was saved: the expired identities have only that of the first replica. They now have its origin too; comparing it by value alone [dropped new deltas](fixes-of-merged-streams-break-ordinary-use.md).
- **Test:** `TestExpiredCopyOfADeltaWithRemovedLabelsIsAResend`, `TestPointAttributeThatNamesAReplicaDoublesNoDelta`, `TestHistogramsThatShareOneValueAreNoCopies`.
- **Cost:** The record of every delta has 32 bytes of memory instead of 24. An upgraded cluster changes at its [merge switch](sums-of-merged-deltas-have-no-identity.md#the-upgrade).
