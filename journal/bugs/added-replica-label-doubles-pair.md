# A replica label in the URL doubled a pair

**Found by** a model's independent test.

**Symptom.** Two replicas differed in `prometheus_replica`, and a gateway added `extra_label=__replica__=gateway-1`. All 24 scrapes were saved instead of 12.

**Cause.** The sender of the new label replaced that of the body, so both replicas were one sender. Relabeling rules had the same line.

**Fix.** `Row.rebind`, which both now use, combines the two.

**Test.** `TestAddedReplicaLabelKeepsTheSendersOfTheBody`.

**Cost.** Such senders get new IDs at the upgrade, which is one takeover.
