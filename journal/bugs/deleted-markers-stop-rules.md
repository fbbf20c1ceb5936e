# Deleting the rules' markers stopped rules that read each other

- **Found by:** the seeded crash test of alert state, in its undisturbed run.
- **How it showed:** After a deletion that matched `panedb_rule_evaluated`, a rule and the later rule whose `ALERTS` it reads never had another step.
- **Cause:** Each waited for the other's last marker.
- **Fix:** A rule that has waited for a minute writes its marker again.
- **Test:** `TestDeletionOfMarkersStopsNoRule`.
- **Cost:** Such rules are a minute late once.
