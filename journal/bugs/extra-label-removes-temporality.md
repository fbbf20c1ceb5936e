# `extra_label` let `rate` read deltas

**Found by** a model's independent test.

**Symptom.** With `?extra_label=otel_temporality=`, `increase` of deltas that total 2,000 was 0, with status 200.

**Cause.** `SetLabels` removed the mark, which relabeling rules already could not.

**Fix.** A delta keeps the label, also in an import with the admin token.

**Test.** `TestDeltasKeepTheirTemporalityLabel`, and `TestAdminImportKeepsTheMarkOfDeltas` in test/clients.

**Cost.** Such a sender's series get the label back.
