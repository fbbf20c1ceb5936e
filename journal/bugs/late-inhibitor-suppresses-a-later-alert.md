# A late firing was inhibited by one that it never overlapped

- **Found by:** a model's independent test, with a real Alertmanager.
- **How it showed:** During an outage a critical alert fired and ended, and a warning fired afterwards. Both were sent when the node returned, and the warning never paged.
- **Cause:** [Every late start](../notifier.md#late-starts) gets the present time, so all late firings overlap in Alertmanager.
- **Fix:** While a node has late firings, it lists Alertmanager's inhibited alerts every 5 s. For one of its own, it compares the true times of the alert and of its inhibitor, which are in their annotations. If the alert would not have been inhibited at the first flush of its group, it stays firing for a `group_interval` after the inhibitor, or for its true duration if that is longer. If it only outlasted the inhibitor, it does so again by the same time. The timing comes from the routes in Alertmanager's status, or else is the default. This needs no agreement between nodes, and changes nothing where no rule inhibits.
- **Rejected:**
  - Replaying a backlog with one common shift. It delays every later change, and the present state of a live alert, by up to the length of the outage, and a prompt alert still meets the replayed ones.
  - A future `startsAt`. Alertmanager starts `group_wait` when it receives the alert.
  - Sending the start and the end now, and the firing again later. The first request creates the group, so the second waits for `group_interval`, and a short firing that pages today would be lost.
  - Extending every late firing. A firing that was too short to page would then page.
- **What remains:** An alert that starts in time, and ends while an ended late firing inhibits it, is not extended. Alertmanager names only one inhibitor, so an alert that another one rightly inhibited can page.
- **Tests:** `TestLateFiringOutlastsAnInhibitorThatItsTrueTimesEscape`, and the instance `later` of `TestLateFiringsPageAndInhibit`.
- **Cost:** `GET` requests to Alertmanager for up to 20 minutes after a late start. A receiver that refuses them loses nothing.
