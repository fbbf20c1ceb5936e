# The label switch ended series that relabeling continues

**Found by** a model's independent test.

**Symptom.** An upgraded cluster dropped the `otel_scope_*` labels by a rule, to keep its OTLP series. After the label switch, stale markers alternated with a pair's values, and a sole sender got `sample-conflict`.

**Cause.** The markers of series that continue were dropped after `extra_label`, but before the rules.

**Fix.** `changeLabels` applies both, and precedes that step.

**Test.** `TestRelabelingEndsNoSeriesAtTheLabelSwitch`.

**Cost.** None.
