# An edit of a rule with a `query_offset` applied one offset late

- **Found by:** a model's independent test, tools/07.
- **Showed:** A cluster that was restored from a backup taken just after the edit had the new expression's points for steps where the source had the old one's.
- **Cause:** The old definition ended at the watermark, although its points had only reached one offset before it. Prometheus and a restored cluster evaluate those steps with the new one.
- **Fix:** A reload replaces a recorded name's rules after the last step that they have evaluated.
- **Test:** `TestEditAppliesToTheStepsThatAQueryOffsetHoldsBack`.
- **Cost:** None known.
