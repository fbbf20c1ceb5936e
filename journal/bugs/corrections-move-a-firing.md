# Two corrections moved a firing away from its page

- **Found by:** the random histories, seeds 23 and 29 of 40. Any rule could show it.
- **Cause:** `listCorrections` pages no firing that overlaps one of the alert's phases, and then replaces those phases. So a second correction is compared with times that were never sent.
  A page for step 4 grows to steps 3 and 4, and shrinks to step 3.
- **Fix:** `Alert.Notified` keeps the times that Alertmanager has received, wherever they differ from the phases. It is saved from cluster version 5 on.
- **Test:** the last scenario of `internal/rules/alerting/testdata/corrections.txt`. The random histories no longer accept a page next to a firing.
