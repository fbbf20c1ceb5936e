# Stored points of a sketch declared no error

- **Found by:** a model's independent test, known-rules/15.
- **Showed:** A name recorded from `quantile_over_time_by` was 0.6% off, with a declared error of 0.
- **Cause:** The error came from the compiled text, which is the plain name at stored steps.
- **Fix:** The engine asks the rules whether the query can select such a name, directly or through other rules.
- **Without the rule:** A later independent test showed an error of 0.34%, declared as 0, three days after the rule's removal, and at once after a restore by samples. Stored points now get a marker, `panedb_rule_point{panedb_sketch_of=NAME}`, which backups hold. The index of delta names has those names too, so other queries look for none. Points that earlier releases have stored have no marker.
- **Test:** `TestRecordedSketchDeclaresItsError`, `TestStoredPointsOfASketchDeclareTheirErrorWithoutTheirRule`, `TestMarkerOfASketchIsIndexed`.
- **Cost:** One more series for each such name. While a cluster has one, a query without a metric name lists the markers. Not measured.
