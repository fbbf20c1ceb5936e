# A reload changed the steps that were waiting

- **Found by:** a model's independent test, steps/01.
- **How it showed:** After a restart, an event ended and a reload followed while its steps waited. A rule with a raised threshold or new labels never paged, and one with a lowered threshold did.
- **Cause:** The evaluator applied an edit from the rule's next step, and dropped a removed rule's remaining steps.
- **Fix:** It keeps the old rule until the held steps through the reload's watermark have run. **Still open:** the deferred steps of a lagging minority get the new rule, as do held steps after a takeover, because an edit does not keep the old definition.
- **Test:** `TestReloadChangesNoHeldStep`; `known-rules/36` in test/known is the expected failure.
- **Cost:** The edit or removal of a waiting rule takes effect up to 5 minutes later.
