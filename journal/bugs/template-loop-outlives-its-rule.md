# A template's loop kept a core after its rule was deleted

- **Found by:** a model's independent test.
- **Showed as:** an annotation with 999,999 iterations over 20,000 actions. Each request for the alerts started an expansion that ran for hours, after the request and the rule had ended. With such a label, the node ignored SIGTERM.
- **Cause:** an iteration counted as one step whatever its body, and nothing checked the context. `match`, `sortByLabel` and a cached `query` were not counted at all, and no limit covered the sum over a rule's alerts.
- **Fix:** one count of operations replaces the separate limits of iterations and of string bytes. It has the nodes of a body, the rows of a query, strings, and the size of a pattern. An expansion has 4 million, and all expansions of a rule in one step, notification or list have 67 million, besides 8,192 each, so that ordinary templates never meet that sum. Beyond those 8,192 the counter also checks the context. A label whose expansion was ended by the sum or by the context fails its step, since its text would otherwise be the identity of an alert.
- **Rejected:** a timeout. A paused or overloaded node would give other labels than a healthy one, or repeat the step for ever. A first version had 1,024 free operations, which three calls of `reReplaceAll` exceed.
- **Test:** `TestEveryKindOfTemplateWorkCounts`, `TestTemplateWorkIsBoundedForEachRule`, `TestCostlyLabelsFailTheirRule` and `TestTemplateEndsWithItsContext`. `TestTemplateWithoutOutputIsBounded` has the same inputs as before, and the new text of the error.
- **Cost:** a loop counts the branches that it skips. Not measured.
