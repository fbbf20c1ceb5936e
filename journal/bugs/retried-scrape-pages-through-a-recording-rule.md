# A retried scrape paged through a recording rule

- **Found by:** a model's independent test.
- **How it showed:** One scrape was retried for 50 s while later ones arrived. A recorded point lacked it meanwhile, and an alert that read the point at a later step paged. The two rules had different intervals, or the recording rule had a `query_offset`.
- **Cause:** A hole held the alert only at the steps that lie in it, as if the alert read the samples itself.
- **Fix:** The wait also covers the query offsets of the recording rules, and the greatest distance from a step back to their grid. That distance is 0 for equal intervals, so those rules wait no longer than before.
- **Test:** "an alert waits for the hole of a recorded point that it reads at a later step" in `internal/rules/alerting/testdata/waiting.txt`.
