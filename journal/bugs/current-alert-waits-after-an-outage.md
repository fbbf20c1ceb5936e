# The alerts of current hosts waited for 90 s after an outage

- **Found by:** a model's review of the stated limits, and its independent test.
- **How it showed:** After an outage of 45 s the only sender was current again, and its load rose. `load > 1` paged 80 s late (A4).
- **Cause:** The retries after an outage can hold series that no saved sample predicts, so every alert that reads samples waited for them.
- **Fix:** A row waits only if such a series can change it: through an aggregation, `absent`, a join on some of the labels, `or` or `unless`. If each selector has exactly one series with the row's labels, the gaps of those say all. A restore still holds every row, since it adds older samples to known series. Readers of `ALERTS` wait as before.
- **Test:** "after an outage, only the rows that an unknown series can change wait" in `internal/rules/alerting/testdata/faults.txt`.
- **Cost:** A series that began during the outage, and whose backlog comes newest first, can page with a later start, which is then corrected. That already held for shorter faults.
