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
- **Tests:** `TestLateFiringOutlastsAnInhibitorThatItsTrueTimesEscape`, and the instance `later` of `TestLateFiringsPageAndInhibit`.
- **Cost:** `GET` requests to Alertmanager for up to 20 minutes after a late start. A receiver that refuses them loses nothing.

## Four more missed pages

- **Found by:** a model's independent test of [the fix that followed](extended-late-firing-pages-falsely.md), with a real Alertmanager.

| How it showed | Cause | Fix |
|---|---|---|
| A warning fired between two late firings of its inhibitor | Those counted as one, from the first start on | The annotation `panedb_pauses` has the times between them. A pause counts if it has the first flush, or lasts a `group_interval` |
| A warning began 30 s before its inhibitor, under a `group_wait` of 10 s | The longest `group_wait` of all routes counted | The node follows the alert's labels through the routes, with Alertmanager's own matchers. A matcher that those cannot parse counts both ways |
| A warning began 15 s before its inhibitor, under a `group_wait` of 5 s | An inhibitor within 25 s counted as preceding the first flush | Only `group_wait` counts for the true times. `TestLateFiringsPageAndInhibit` had asserted that missed page, and now has a `group_wait` of 20 s |
| A prompt warning began and ended while an ended late firing inhibited it | Only late firings were extended | While one of its late firings outlasts its end, a node extends its prompt ones too |

- **Rejected:** Listing Alertmanager's alerts after every start: a healthy cluster would then poll it without end. Cutting the late firing short: that releases the late alerts which it rightly inhibits. Letting its node post the other alert: the resent end of that alert's node would undo it.
- **Tests:** Three more cases of the test above, and `TestPromptFiringOutlastsALateInhibitorThatHasEnded`.
- **The inhibitor of another node** still hid the last case, since only its own node knew of it. So the first rejected option was built after all, with limits: a node lists the suppressed alerts for 90 s after each start, and for as long as a late firing inhibits one of its own. It reads the whole list only for an inhibitor that it has not found prompt in the last minute. That costs a node with frequent starts one small `GET` every 5 s, and was not measured. See `TestPromptFiringOutlastsTheLateInhibitorOfAnotherNode`.
- **What remains:** A failover forgets the pauses. Alertmanager names only one inhibitor, so an alert that another one rightly inhibited can page.
