# Writes that no receiver can tell apart

Each case is two histories in which panedb receives the same bytes at the same times from the same address, and whose correct answers differ. Any rule gives both one answer, so it is wrong in one.

## Equal StatsD deltas in different requests

The Collector's `statsd` receiver exports each client by itself, with no attribute that names it. Without a `batch` processor each is a request.

| History | Requests | Correct total |
|---|---|---|
| Two clients count 1 in one interval | R, R | 2 |
| One client counts 1. The reply to R is lost after panedb has sent it, and the Collector retries | R, R | 1 |

OTLP/HTTP has no request ID, and no header of a retry. A sent reply proves no receipt, and a proxy hides which connection failed. The retry's delay is a setting of the sender, and a queue delays a second client's request as long. Refusing the second R with 400 loses the first history's delta explicitly, but reports a loss for each ordinary retry, and P1 requires a success for a saved sample. So panedb counts it once. The receiver's `ignore_host` removes the first history.

## Equal deltas through different replicas

The writes remove `instance`, and replica a delivers a delta of the instance x, and b one of y with the same interval, attributes and value.

| History | Correct total |
|---|---|
| Two pods x and y each count 1, and a load balancer gives each export to one gateway | 2 |
| One pod counts 1, and sends it to both gateways, or retries at the second. Each gateway sets `service.instance.id` to its own name, which is why the writes remove it | 1 |

The same holds for any removed label, but only while each of its values has always come through one replica. A model that did not write these proofs confirmed the first, and found that limit of this one: behind a load balancer, x and y both show at one gateway in time, which separates the histories. That part is a bug with a possible fix, which was not tried: a write would carry a hash for each removed label, and a partition would count a label toward the origin once one sender has delivered two of its values in one interval. The total is right if each replica relays all exports, or if the label that names the pod is kept. A setting that names the gateways' labels would tell them apart.

## What is not proved

These have no fix either, but a system with other formats could have one.

| Bug | Why it stays |
|---|---|
| An unknown delta from before the kept identities is taken for a resend | It needs an identity beside each stored delta. [Two attempts](bugs/old-resent-delta-is-reported-as-lost.md) without that each refused ordinary resends or left the bug |
| An upgraded cluster splits a bucket with and without `# TYPE` | It has stored both kinds of series, and [any rule on a line renames one](bugs/upgrade-renames-text-buckets.md) |
| Rule markers of another cluster from before version 6 are read as the cluster's own (`TestStoredMarkerOfAnotherClusterHidesPoints`) | They are stored with the labels of its own, and no sample records its writer |
| A resend of deltas that 7a90b46 moved within a millisecond gets `sample-conflict` after the lateness window (`TestExpiredResendOfMovedLegacyDeltasIsRefused`) | The registry that moved them has expired, so the three end together again, and the node refuses two. They are saved. Comparing values instead would drop new ones |
| At the label switch, a named stream's markers end an unnamed one that has taken its old labels (`TestNamedStreamEndsAnUnnamedOneAtTheLabelSwitch`) | The markers are stateless on purpose; see [OTLP labels](otlp-labels.md). No fix was tried |
| A pair's marker that follows later values of its sender stands for one scrape (`TestMarkerAfterLaterValuesOfItsSenderStandsForOneScrape`), and one from before version 3 is never retracted (`TestMarkerFromBeforeClusterVersion3IsNotRetracted`) | Deduplicated values are not kept, and [two other guesses failed, and a record of gaps is incomplete](bugs/outage-lets-one-replica-end-series.md#which-values-retract) |
| A pair with an interval of over 26 s saves its first scrape twice (`TestPairWithALongIntervalSavesItsFirstScrapeTwice`) | The interval is unknown until a second sample. [Holding the other replica's value failed](bugs/first-scrape-of-a-slow-pair-is-saved-twice.md), and intervals over 66 s have no fix |
