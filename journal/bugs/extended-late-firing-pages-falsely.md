# The extension of a late firing paged an inhibited alert

- **Found by:** a model's independent test of [the extension](late-inhibitor-suppresses-a-later-alert.md), before its release.
- **How it showed:** A warning of a host that lagged by 45 s paged, was inhibited, ended, and paged again after the host had recovered. After an outage, a warning paged although it lay within the first of two critical firings, or within the `group_wait` of its own route.
- **Cause:** The extension guessed three facts. It took every inhibited firing for one that had not paged. It knew only the last firing of the inhibitor. And it used the shortest `group_wait` of all routes.
- **Fix:** A firing whose inhibitor reached Alertmanager after the longest `group_wait` has paged, and is not extended. Late firings that Alertmanager merges carry their first true start in `panedb_first_starts_at`, and count as one inhibitor. An inhibitor that starts within the longest `group_wait` counts as first.
- **Rejected:** Extending only a firing that starts after its inhibitor's end. That is provable, but loses the warning that precedes a critical alert. Matching each alert to its route, which would repeat Alertmanager's matcher syntax.
- **What remains:** A late warning between two late firings of its inhibitor does not page, and neither does one that precedes its inhibitor by less than the `group_wait` of an unrelated route; an independent test showed both, and bbeab1f loses them too. The first true start is not saved, so a failover between the two firings restores the false page.
- **Tests:** `TestLateFiringThatHasPagedIsNotExtended`, and two cases of `TestLateFiringOutlastsAnInhibitorThatItsTrueTimesEscape`.
- **A failure of CI:** `TestRulesOfEachTenantMatchAPrivateCluster` compared the new annotation between two clusters that had sent at different times. `harness.RestoreTrueTimes` now checks and removes it, as it does the two other annotations of late firings.
