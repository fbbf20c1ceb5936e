# One replica's stale marker hid a series, or was dropped

- **Found by:** a model's independent tests, clients/04, reports/29 and reports/30.
- **Showed as:** one replica's failed scrapes hid a series, so its alert never fired, and a takeover took three intervals. A standby's only marker was dropped, so a replaced series counted twice for five minutes.
- **Cause:** a marker was treated as a scrape of its sender.
- **Fix:** a marker ends only its sender, and lets a standby take over at once. A write or a barrier saves it when every sender has ended or is overdue at the watermark. Saving it at its own timestamp failed reports/29 by one step, so an overdue sender's last value holds until just before its next scrape.
- **Tests:** `TestMarkerOfAStandbyEndsTheSeriesOnceTheElectedSenderIsOverdue`, `TestRedundantSendersWithFaultsGiveOneSeries`.
- **Cost:** a series of a pair ends up to one interval plus 6 s later, as a late correction. A deferred marker counts as deduplicated, and is saved as a float.
