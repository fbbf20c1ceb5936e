# An OTLP target that ended with stale markers never signed off

**Found by** a model's independent test, collectors/05.

**Symptom.** A collector ended every point of a removed target with `NO_RECORDED_VALUE`. The series ended, but their alerts kept firing, and answers counted a lagging producer.

**Cause.** The translation added a sample of `target_info` beside the markers. A producer signs off only with a scrape of markers alone.

**Fix.** Only points with a value get `target_info`. A stale marker for that series was rejected: a collector can split one scrape, so a request of markers alone does not show that the resource has ended.

**Test.** `TestPointWithNoRecordedValueHasNoTargetInfo`.

**Cost.** `target_info` leaves answers 5 minutes after the target's last value. With Prometheus's translator that is one interval later. A request with only the markers of a split scrape [signs off a live target](partial-markers-sign-off-a-producer.md).
