# Two `extra_filters[]` made a join with a bare `group_left` invalid

- **Found by:** a model's independent test.
- **Showed as:** `errors / ignoring (code) group_left requests` got a parse error under filters on two labels.
- **Cause:** The operand became `(a or b)`, which the parser took for the modifier's list of labels. The generated queries of the tests always print that list.
- **Fix:** An empty list precedes a union at that position.
- **Test:** `TestUnionAfterAGroupModifierIsNoLabelList`.
