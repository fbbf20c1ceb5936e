# The UI gave false explanations, and refreshes reset it

**Found by** a model's independent test, ui/06, ui/07 and ui/08.

**Symptom.** "Read no raw samples" for queries that did; two contradictory plans; a JSON error for a huge answer; links that could not work; lists that closed and scrolled back; searches that matched hidden JSON.

**Cause.** A count of 0 series was taken for proof, and decisions for different steps were not labelled. Cut query texts were linked. Only some state was kept across refreshes.

**Fix.** The page claims a rebuild only if series were counted, labels each decision with its steps, names cut answers and timeouts, links only whole queries, keeps open lists and scroll offsets, and searches visible text. The link in the notification of `PanedbRuleEvaluationIncomplete` was [fixed later](own-alert-links-to-no-series.md).

**Test.** `TestQueryPageShowsTheValuesOfTheChosenTime`, `TestListsSayWhatTheyOmitAndSurviveRefreshes`.

**Cost.** None.
