# A replica label among OTLP resource attributes was ignored

**Found by** a model's independent test, clients/19.

**Symptom.** Two senders that differed only in the resource attribute `prometheus_replica` gave a doubled sum.

**Cause.** The attribute went into the resource hash, and never became a label.

**Fix.** From cluster version 2 it is left out of the hash, and copied to each point.

**Test.** `TestReplicaLabelOfAResourceIdentifiesTheSender`.

**Cost.** The series of such senders change `otel_resource_hash` once.
