# A recorded name over ALERTS lacked the warning of waiting alerts

- **Found by:** a model's independent test.
- **How it showed:** While half of the hosts were a minute late, a name that records `sum(count_over_time(ALERTS[1m]))` gave 25 instead of 40, without the warning that its expression gets.
- **Cause:** Only the selectors of the query's own text were examined.
- **Fix:** A selector of a recorded name counts as one of the alert rules that its recording rules read, at any depth. Exports and federation get the header.
- **Test:** "a recorded name over ALERTS says that steps wait" in `internal/rules/alerting/testdata/series.txt`.
- **Cost:** Such a query reads the rules' markers, as one of `ALERTS` does.
