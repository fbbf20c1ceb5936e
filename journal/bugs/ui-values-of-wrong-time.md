# The Query page showed values of another time

**Found by** a model's independent test, ui/04 and ui/05.

**Symptom.** Points after End, a last value that was 42 minutes old, an instant value from the browser's slow clock, and one sample for a range selector.

**Cause.** Steps were rounded up to multiples of their interval, from the browser's clock.

**Fix.** Steps are anchored at End or the watermark, whichever is earlier. An instant query with no End sends no time. A range selector lists its samples.

**Test.** `TestQueryPageShowsTheValuesOfTheChosenTime`.

**Cost.** One status call for each graph. Steps over 15 s shift with the watermark, so a repeated long graph is less often served from tiles; not measured.
