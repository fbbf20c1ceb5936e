# Rules stored the share of deleted samples after 30 minutes of a held deletion

- **Found by:** a model's independent test. A series limit kept one rule from being stored, and so held a deletion for 35 minutes.
- **Showed as:** another rule's sum was 1100 instead of 100 at the steps after the deletion, for good.
- **Cause:** so that one broken rule would not stop all others, they went on after 30 minutes, with the samples that were still there. An outage used up those minutes too.
- **Fix:** only the names that cannot read the deleted series go on, directly or through other rules. The points of the others stay computed until the deletion ends.
- **Rejected:** ending the deletion after those minutes. After an outage that would take the share out of the earlier points of healthy rules.
- **Test:** `TestRuleThatIsNeverStoredHoldsOnlyTheDeletionAndItsReaders`. Its predecessor required that a reader of the deleted series is stored meanwhile.
- **Cost:** queries of those names get slower for as long as the rule fails, or until a call with `immediate=true`.
