# A recursive alert template ended every node

- **Found by:** a model's independent test.
- **Showed as:** one tenant posted a label template of 1 KB that called itself inside 60 `{{if}}`. The rule's node ended with `fatal error: stack overflow`, the rule moved, and the next node ended too. Deleting the group did not help, since a removed rule still runs its last steps.
- **Cause:** the limit counted calls, not depth. text/template allows 100,000 nested calls, each with a frame for every enclosing block, and Go cannot recover from a stack overflow.
- **Fix:** `insertCounters` puts a counter before and after each template call, weighted by the blocks around it. Over 1,000, the text is that error. The same overflow is possible in the parser, which rulefmt runs before any check of ours, so a template with an action has at most 128 KiB. That is checked before a load, and again before an expansion for rules that an earlier release stored.
- **Rejected:** refusing recursion at the load. Finite recursion is valid in Prometheus, and it would not help a stored rule.
- **Test:** `TestTemplateDepthIsBounded` in internal/rules/alerting; `TestParseGroupNamesTheCause`; `FuzzTemplate`.
- **Cost:** two function calls for each template call. A template of over 128 KiB no longer loads.
