# A long list of literals on a recorded name was refused

**Found by** a model's independent test.

**Symptom.** A dashboard variable with 2,500 node names, on a label that a rule takes through a join with `topk`, got 422 about a `label_replace` that the query does not have.

**Cause.** A matcher that cannot move to a selector is written as a `label_replace`. The compiler turns that back into a matcher, but measured its pattern as a regular expression first.

**Fix.** The measurement skips a filter whose pattern is a set of literals.

**Test.** `TestLongListOfLiteralsFiltersARecordedName`.

**Cost.** None.
