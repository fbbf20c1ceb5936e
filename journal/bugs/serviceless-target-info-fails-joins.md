# Two resources without a service failed every join with `target_info`

- **Found by:** a model's independent test. No release has it: [saving the attributes of such resources](target-info-lacks-attributes.md) caused it.
- **Showed as:** two hosts exported host metrics without `service.name`. `requests_total * on (job, instance) group_left (cloud_region) target_info`, for another service, then got 422 `duplicate-match`.
- **Cause:** both series of `target_info` had neither `job` nor `instance`. PromQL refuses a duplicate on the "one" side even if nothing matches it, which is why Prometheus omits such series.
- **Fix:** the attributes of a resource with neither label are saved as `otel_resource_info`, which joins on `otel_resource_hash`. `target_info` has the same series as in Prometheus again.
- **Rejected:** the hash as `instance` of `target_info`. It adds a producer and a false instance for each resource, and a join on `job` alone still fails.
- **Test:** `TestResourceWithoutAServiceHasItsAttributesOutsideTargetInfo`.
- **Cost:** a second metric name to know.
