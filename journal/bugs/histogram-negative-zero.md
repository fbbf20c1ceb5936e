# A histogram's sum was "-0" on one node and "0" on the others

**Found by** a model's independent test, senders/11.

**Symptom.** The negated rate of an idle native histogram had other bytes on the node that computed it (Q13).

**Cause.** Histograms travel between nodes as `prompb.Histogram`, whose generated encoder omits a field that equals 0.

**Fix.** The two such fields are appended if they are -0. Earlier releases decode that too.

**Test.** `TestEncodedHistogramKeepsNegativeZeros`.

**Cost.** None.
