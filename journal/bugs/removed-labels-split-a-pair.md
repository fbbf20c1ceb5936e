# Removing a label of each replica doubled the deltas of a pair

- **Found by:** a model's independent test. The fix for [merged OTLP streams](removed-labels-merge-otlp-streams.md) caused it. Release bbeab1f doubles such deltas only if a relabeling rule removes the label.
- **Showed as:** two Collectors of a pair each added their own `host.name`, which `extra_label` removed with `otel_resource_hash`. With `--replica-deltas forwarded` every delta counted twice. With a counter, each export of the second replica got `otlp-collision`, and the series had a gap of 243 s after the first had stopped.
- **Cause:** identities and fingerprints had come to cover the removed labels, as if those always told streams apart. They can also tell replicas apart, and one write can remove both kinds.
- **Fix:** for a sample with a replica label, the removed labels distinguish only the samples of that replica. A write has a further column for such samples.
  - A cumulative stream keeps its plain fingerprint, and the partition has a second table of ownerships for each sender, by the removed labels. So two pods behind one replica still collide, and two replicas do not.
  - A delta keeps its identity. Its record also gets 16 bits of a hash of all but the removed labels, with its value and its times in nanoseconds. A delta without a record of its own is the copy of another sender's with that hash, end and duration.
- **Rejected on paper:**
  - Ignoring the removed labels of a pair, or those of a URL that sets the replica label, brings back the dropped deltas of two pods behind a pair.
  - Numbering the equal deltas of an export fails when the replicas batch them differently.
  - Making each removed label set a sender of its own deduplicates the second pod with no error.
- **What stays:** two streams can have deltas with the same start and end nanoseconds and the same value. If each reaches only another replica, they count once: their bytes are those of two copies (`TestEqualDeltasThroughDifferentReplicasCountOnce`).
- **Test:** `TestPairWithRemovedLabelsCountsEachDeltaOnce`, `TestCopyOfADeltaWithRemovedLabelsIsNotAmbiguous` and `TestRemovedLabelsCollideOnlyWithinAReplica`; `merged_streams_test.go` in `internal/partition` covers restarts.
- **Cost:** a write option, a manifest section and 16 spare bits of a delta's record, at cluster version 6. Each affected cumulative series has one more ownership for each replica, which a backup by samples omits. No speed was measured.
