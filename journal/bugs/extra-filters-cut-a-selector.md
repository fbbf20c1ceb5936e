# Several `extra_filters[]` broke valid queries

**Found by** a model's independent test.

**Symptom.** With two filters on different labels, `load smoothed` and `sum(load offset (1m))` got a parse error.

**Cause.** The selector's text is repeated for each filter, up to the position that the parser reports. That ends before `smoothed`, and after an offset in parentheses it includes the next closing parenthesis.

**Fix.** The end is found from the tokens, and confirmed by parsing the modifiers. The first attempt searched only from the parser's position on, in the belief that it is never too late.

**Test.** `TestUnionRepeatsAllModifiersOfASelector`.

**Cost.** One small parse for each instant selector of such a query.
