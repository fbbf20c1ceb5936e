# An OTLP field in several records lost all but the last

**Found by** a model's independent test.

**Symptom.** A packed list, or the field `gauge`, came in two records, which protobuf merges. The export got 200, with other buckets and one gauge less.

**Cause.** pdata keeps only the last record of a packed list and of a message in a `oneof`.

**Fix.** A walk over those fields refuses the request, and names the field. No known sender encodes so, which is why the records are not merged.

**Test.** `TestFieldThatIsSplitIntoRecordsIsRefused`.

**Cost.** One more pass over the metrics that pdata decodes. Not measured.
