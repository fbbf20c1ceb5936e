# `query` in an annotation ran at the rule's newest step

- **Found by:** a model's independent test, rules/25.
- **How it showed:** An end had a template error in place of the last value.
- **Cause:** Annotations are expanded when they are sent, and took the rule's time.
- **Fix:** They take the last step at which the alert had a row.
- **Test:** `TestAnnotationQueriesRunAtTheLastActiveStep`.
- **Cost:** One query for each distinct time, not one for each rule.
