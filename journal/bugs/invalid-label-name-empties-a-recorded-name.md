# A matcher with an invalid label name selected nothing of a recorded name

- **Found by:** a model's independent test, which saw it once.
- **Showed as:** `r{""!="x"}` was empty with status 200 if `r` is recorded from `topk(1, x)`, while `x{""!="x"}` selects all of `x`. A name that is not UTF-8 did the same.
- **Cause:** A matcher that cannot move to a selector becomes a join with a `label_replace`, which refuses such a name. Each step of the restricted expression then counted as a failed step of the rule, which has no points.
- **Fix:** No row has such a label, so the matcher is decided on the empty value. Quoted names such as `"a.b"`, `"1a"` and `"on"`, and a value that is not UTF-8, were right before.
- **Test:** `TestFilterTakesAnInvalidLabelNameForAnAbsentLabel`.
