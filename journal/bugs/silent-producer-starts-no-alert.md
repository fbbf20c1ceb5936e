# The alerts of a producer that had stopped did not start

- **Found by:** a model's independent test, delays/01 and delays/02.
- **How it showed:** With no fault, a host reported `on_battery 1` and lost power, or a batch job's last push had `failed 1`. The page was 10 minutes late. Joins with a prober, and rates that fell because a host had died, did not page in time either. Release f86673b pages after 89 to 120 s.
- **Cause:** [A fix of false alerts](silence-decides-alerts.md) let no row of a silent producer start an alert, unless the rule's syntax showed a test for missing samples.
- **Fix:** That change is undone. After 90 s, a dead producer cannot be told from one whose backlog will come, and a missed page is worse than a false one.
- **Test:** `TestRowsOfASilentProducerStartAlerts`. It replaces `TestLastSampleOfASilentProducerStartsNoAlert`, whose case is now the expected failure `steps/07`.
- **Cost:** The false alert of steps/07 is open again. With `for`, such an alert still fires up to 10 minutes late.

**Later.** [Recomputed alerts](../recomputed-alerts.md) replaced this mechanism, and the scenarios in `internal/rules/alerting/testdata` replaced the tests that depended on it. The false alert of steps/07 is [a limit](limits-of-waiting.md).
