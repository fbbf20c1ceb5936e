# An import merged the series of two sources

- **Found by:** a model's trial of the commands.
- **Showed:** Blocks of two Mimir tenants with equal labels, scraped 7 s apart, were imported with exit status 0. A rate of 100 became 324,100.
- **Cause:** The tenant is in `meta.json`, and becomes no label. The same happened if `--external-label` replaced the label that tells two Thanos sources apart, if the series had that label themselves, and for two Prometheus servers that scrape `localhost`.
- **Fix:** Before it sends anything, an import refuses two labeled sources whose series get equal labels. That cannot cover sources without labels, nor labels that a series overrides. So an import of several sources also reads them: where one source's series starts within another's, the other must have that timestamp. A snapshot beside its data directory passes, and so does a server beside its successor.
  The cluster also remembers each labeled source by the labels that its series got, so a second command is refused too. Sources without labels in separate commands are not compared.
- **Rejected:** Refusing interleaved timestamps in the store. Out-of-order blocks and filled gaps look the same there.
- **Test:** `TestDistinctSourcesDoNotMerge`, `TestSecondTenantIsNotImportedIntoTheSeriesOfTheFirst`.
- **Cost:** An import of several sources reads them once more, or twice if they share a series, with a map entry per series.
