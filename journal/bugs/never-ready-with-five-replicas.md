# With five replicas on five nodes, two were never ready

**Found by** a model's independent tests, core/10 and membership/06.

**Symptom.** `/-/ready` said "metadata is being copied" for good on the nodes outside the metadata group.

**Cause.** Readiness expected `--replicas` copies of the metadata group, which has three.

**Fix.** It expects three.

**Test.** `TestNodesOutsideTheMetadataGroupAreReadyWithFiveReplicas`. **Cost.** None.
