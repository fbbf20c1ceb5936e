# A changed `query_offset` changed a reader's points

- **Found by:** a model's independent test, points/08.
- **Showed:** After an edit added an offset, a reader's points changed when they were stored. Tests then showed a gap in the name itself, and changed past points after any change of an offset.
- **Cause:** Stored samples of the old definition were hidden by the new one's offset, while its stale markers were visible before the points that replace them. A changed offset also applied to all unstored steps.
- **Fix:** A stored sample belongs to the definition of its time, and stale markers are as visible as the successor's points. A changed offset ends the definition, and readers' steps from before the reload miss the new one's points.
- **Test:** `TestEditThatAddsAQueryOffsetInterruptsNoSeries`, `TestChangeOfAQueryOffsetChangesNoPointOfAReader`.
- **Cost:** An optional field in the rule set.
