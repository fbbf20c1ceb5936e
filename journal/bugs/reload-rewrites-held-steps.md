# A reload changed the steps that were waiting

- **Found by:** a model's independent test, steps/01 and delays/06.
- **How it showed:** After a restart, an event ended and a reload followed while its steps waited. A rule with a raised threshold or new labels never paged, and one with a lowered threshold did.
- **Cause:** The evaluator applied an edit from the rule's next step, and dropped a removed rule's remaining steps.
- **Fix:** It keeps the old rule until the held steps through the reload's watermark have run. **Still open:** the deferred steps of a lagging minority get the new rule, as do held steps after a takeover, or if the reload itself moves the rule to another node (delays/06), because only the evaluator's memory has the old definition. A fix needs it in the replicated rules, and was not attempted.
- **Test:** `TestReloadChangesNoHeldStep`; `known-rules/36` and `delays/06` in test/known are the expected failures.
- **Cost:** The edit or removal of a waiting rule takes effect up to 5 minutes later.
