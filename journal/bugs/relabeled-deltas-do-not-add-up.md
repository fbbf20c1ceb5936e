# Most deltas that relabeling had merged were refused

- **Found by:** a model's independent test.
- **Showed as:** With a `labeldrop` of an attribute that had 100 values in one export, the sum was 17. With one of `otel_scope_name`, a point got `otlp-collision`. OTLP senders do not retry a partial success.
- **Cause:** Merged deltas only got distinct identities, and a series has 17 milliseconds for those of one end time. They also kept the fingerprints of their instruments.
- **Fix:** Over four deltas of one series and interval in an export are added up into one, whose identity covers all of theirs. In an upgraded cluster that starts at the identity switch, so a resend is treated like its original. A delta of which the rules discard a label has no fingerprint.
- **Rejected or failed:** Adding up all merged deltas: `TestRelabelingKeepsEveryDeltaAndItsTemporality` resends a few in other groupings, which separate samples survive.
- **Test:** `TestRelabeledDeltasOfManyStreamsAddUp` in test/tenants.
- **Cost:** A sum counts once only if its resend has the same points, as the retries of OTLP senders do. Over 17 exports with one series and millisecond are still refused, and so are over 17 merged deltas of a pair, whose replicas can group them differently. So [the partition now adds them up](sums-of-merged-deltas-have-no-identity.md).
