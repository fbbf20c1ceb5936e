# A late sample left an alert with the value of a disproved step

- **Found by:** a model's independent test.
- **How it showed:** A late sample ended the condition of an alert with `keep_firing_for` two steps earlier. The API and `$value` kept the value of a step that no longer had the condition. The deferred start of a reader of `ALERTS` had that of a later step.
- **Cause:** Confirmed steps keep only the last value of a run of rows. Removing the end of a run left that value on the rest.
- **Fix:** A revision of a rule with alerts begins one step earlier, and so reads that value again. The steps of a deferred alert keep their values until it is notified.
- **Rejected:** Keeping every value: 41 for each alert, in memory and in each commit.
- **Test:** `TestLateSampleThatShortensAConditionRestoresItsLastValue`, and `TestDeferredStartHasTheValueOfItsStep`.
- **Cost:** One more step in each revision of a rule with alerts. It was not measured. A failover during a deferral still leaves the last value.
