# A sample counted twice if nodes had different replica labels

**Found by** a model's independent test, operations/04.

**Symptom.** A node that joined without the cluster's `--replica-label` saved a resent sample as a second series.

**Cause.** The flag decides a series' identity, but each node used its own.

**Fix.** The cluster has one list, in a document. The coordinator replaces it once all members run with the same other value. Refusing such nodes was rejected: the flag could then not be changed one node at a time.

At first the document was written at cluster version 1 too. In a model's test with release f86673b, it outlived a rollback and a change of the flag, so the next upgrade saved a resent sample in two series. It now needs version 2. The same test found equal series and answers on all nodes, through a rollback, with the `otlp-deltas` document and writes over a series limit; those need no gate.

**Test.** `TestSettingsChangeOnlyWhenAllMembersAgree`.

**Cost.** A change waits for every member, including an unreachable one.
