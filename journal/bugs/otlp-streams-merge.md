# Distinct OTLP streams became one series

**Found by** a model's independent test, clients/06.

**Symptom.** Two scopes with one metric name, points that differ in `job` or `instance`, and some resources that differ in `service.namespace` were merged, with a full success.

**Cause.** The translator drops scopes, overwrites `job` and `instance`, and sanitizes names. The resource hash skipped service attributes that `job` does not preserve.

**Fix.** From cluster version 2, overwritten attributes get the prefix `exported_`, and the hash covers ambiguous service attributes. Of streams in one request that still share a series, all but the one with the lowest hash get `otel_scope_name` and `otel_stream_hash`. Labelling every scope would rename every OTLP series of every user. **Still open:** streams of two scopes that arrive in different requests. An SDK exports all scopes together, but a collector can split them.

**Test.** `TestDistinctStreamsOfOneRequestGetDistinctSeries`, `TestOnlyCollidingStreamsChangeLabels`.

**Cost.** The affected series change labels once.

**Bugs of the first fix**, found by a model's independent tests. It labelled any two streams of a request, so a batch with exports from before and after a library upgrade doubled a sum (interfaces/02). Streams are now separated only within one export or millisecond (`TestStreamThatSucceedsAnotherContinuesItsSeries`). A gauge and a sum of one name still merged (interfaces/06). An export that is resent across the switch to version 2 counts twice if its series is among the renamed ones (interfaces/11, upgrades/02): that is the price of the renaming, and the changelog has the step that avoids it.
