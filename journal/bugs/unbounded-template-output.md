# Templates had no bound on their output

- **Found by:** a model's independent test, limits/05 and limits/17.
- **How it showed:** An annotation of over 16 MiB ended each node that took its rule over. One `GET /api/v1/alerts` of 3,000 alerts that each list all hosts took over twice `--memory-limit`.
- **Cause:** All alerts of a rule were expanded into one unbounded string, and a label value of that size panics.
- **Fix:** Templates are parsed once and executed for one alert at a time, into a writer that stops at 1 MiB. A request to Alertmanager is encoded only up to its size limit. The API reserves memory for each alert, and gives 503 if that fails. A step whose label templates expand to over 1/16 of `--memory-limit` fails with `alert-limit`. Prometheus's `Expander` takes no writer, so its function map is read by reflection; `TestTemplates` fails if an upgrade of the library renames that field.
- **Test:** `TestLongAnnotationIsTruncated`, `TestLongLabelsFailTheirRule`, `TestListOfLargeAnnotationsIsRefused`.
- **Cost:** Prometheus would send a longer annotation whole. Speed was not measured.
