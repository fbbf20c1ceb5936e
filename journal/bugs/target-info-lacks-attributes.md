# A resource without a service lost its attributes

**Found by** a model's independent test.

**Symptom.** An OTLP resource with neither `service.name` nor `service.instance.id`, as the Collector's host and Kubernetes receivers send, got 200 and no `target_info`. Its series differed only in `otel_resource_hash`, which nothing explained.

**Cause.** Prometheus's translator omits a `target_info` that has no `job` and no `instance`, and the empty result was taken for "none needed". The translator also overwrites attributes named `job` or `instance`, and drops `service.namespace` if there is no `service.name`.

**Fix.** The translator gets a placeholder `job`, which is removed from its result. Such a series [has a name of its own](serviceless-target-info-fails-joins.md). An attribute that it would overwrite gets the prefix `exported_`, and a lone namespace becomes `service_namespace`.

**Test.** `TestTargetInfoHasEveryResourceAttribute`. `TestResourcesThatDifferBecomeDifferentSeries` now skips the new `target_info` rows.

**Cost.** One more series for each such resource.
