# Two corrections move a firing away from its page (open)

- **Found by:** the random histories, seeds 23 and 29 of 40. They now accept a page next to the firing for the reader of `ALERTS`, but any rule can show it.
- **Cause:** `listCorrections` pages no firing that overlaps one of the alert's phases, and then replaces those phases. So a second correction is compared with times that were never sent.
  A page for step 4 grows to steps 3 and 4, and shrinks to step 3.
- **Idea:** Keep the notified times beside the phases. They must be in the saved state, which needs a new format: in memory alone, a failover would change which pages are sent.
- **Test:** an expected failure in `internal/rules/alerting/testdata/known.txt`.
