# Stored points of a sketch declared no error

- **Found by:** a model's independent test, known-rules/15.
- **Showed:** A name recorded from `quantile_over_time_by` was 0.6% off, with a declared error of 0.
- **Cause:** The error came from the compiled text, which is the plain name at stored steps.
- **Fix:** The engine asks the rules whether the query can select such a name, directly or through other rules. A day after its rule is removed, a name counts as raw samples.
- **Test:** `TestRecordedSketchDeclaresItsError`.
- **Cost:** None measured.
