# Removing a label merged OTLP streams, and dropped their deltas

**Found by** a model's independent test.

**Symptom.** With `?extra_label=otel_resource_hash=&extra_label=k8s_pod_name=`, two pods got 200, but half of their deltas were missing, and their counters became one series with resets. Relabeling rules merged counters in the same way. So did two resources or scopes that differ only in the type of an attribute, such as `1` and `"1"`.

**Cause.** A fingerprint and a delta's identity omit whatever the labels show, and were computed before the last change of labels. The hashes of resources and scopes omit types.

**Fix.** Both are now completed after the last change of labels, in `identifyRows`, with a hash of the labels that were removed or overwritten and of ambiguous types. Deltas then add up, and a second cumulative stream gets `otlp-collision`. The scope's version and schema URL are exempt, since their removal is the documented way to continue a series. So are the labels that a rule discards while it sets a replica label. In a pair, removed labels [distinguish only the streams of one replica](removed-labels-split-a-pair.md).

**The upgrade.** A changed fingerprint makes a stream collide with itself, and a changed identity doubles a resend. Options that were rejected on paper:

- Adding the whole resource to every fingerprint does that to every sender. The hash is therefore 0 unless something is hidden.
- Changing at cluster version 6 still refuses 5 minutes of each affected stream, and a resend can cross that moment.
- Clearing the ownerships at that barrier races with nodes that learn the version seconds later.

So the change happens at an event time, chosen as that of the label switch is, 11 minutes after version 6. For one lookback after it an affected row has no fingerprint. Types could not go into `otel_resource_hash`, which would rename stored series.

**Test.** `TestChangeOfLabelsMergesNoStreamsSilently`, `TestAttributeTypesKeepResourcesAndScopesApart`, `TestSeriesContinuesAcrossRemovedScopeVersions` and `TestUpgradeKeepsTheIdentityOfStreamsWithRemovedLabels`.

**Cost.** A new document, `otlp-identity-switch`. A sender that removes a label which changes at each restart got `otlp-collision` for 5 minutes after one; [now only its points without a new start time do](restart-collides-after-removed-labels.md). A backup from before the switch has the former fingerprints and identities, so [its restore takes the switch along](restore-before-label-switch-doubles-deltas.md).
