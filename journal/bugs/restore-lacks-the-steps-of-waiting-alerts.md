# A restored cluster shows an alert that was waiting as firing

Open, after one attempt.

- **Found by:** a model's independent checker, in both backups that one record took in the 100 s after an outage.
- **Shows as:** A reader of `ALERTS` fires, and its condition ends during an outage. The backup is taken while the reader waits. In the restored cluster its `ALERTS` series fires for 5 minutes after its last confirmed step, with no warning. In the test the true steps are 0 to 4, and the restored ones 0 to 22. No notification is wrong.
- **Cause:** The source has not written the steps that wait, and warns of them by its markers of progress. A backup has no state of alerts, a restore drops those markers, and the restored rules start at the present. So nothing writes those steps or a stale marker, and the lookback repeats the last sample. From the code, that holds for any alert that waits during a backup, as for a lagging host; it then lacks those steps even if it started in them.
- **Attempt:** A prototype in the package test started the restored rules at the first step that the backup lacks. All three of its cases failed:

  | Case | Result |
  |---|---|
  | The firing ends two steps later | `ALERTS` was right, but two firings of the past were notified again, with a wrong start |
  | It ends at that step | The rule has no alert to end, so the false firing stayed |
  | It continues, with a `for` of 1 minute | The `for` began again, so four steps were both pending and firing |

- **Not built:** The backup could wait for those steps, but one dead host holds an end for the lateness window. A stale marker at the first missing step would hide a true firing instead. A fix needs the alerts' state in the backup, which is a new format, and an evaluation of past steps that notifies nothing.
- **Test:** `TestRestoredClusterShowsAWaitingAlertAsFiringAfterItsEnd` is an expected failure. Its control, a backup after the wait, restores the true steps.
