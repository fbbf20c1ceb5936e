# A new cluster reported absence in subqueries and scalars

- **Found by:** a model's independent test, answers/09.
- **Showed as:** `absent(up)[2m:1m]` had points at watermark 0.
- **Cause:** Only vector roots tested the watermark.
- **Fix:** Range vectors are empty too, and scalars NaN.
- **Test:** `TestNewClusterGivesEmptyAnswers` in internal/query.
- **Cost:** None.
