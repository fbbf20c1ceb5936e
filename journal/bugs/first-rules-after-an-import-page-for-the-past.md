# A tenant's first rules after an import paged for the past

- **Found by:** a model's independent test. Release 518354f has it too.
- **How it showed:** A new cluster imported or restored history that ended two hours before. Another tenant then posted `absent(up)` and started a healthy sender, and was paged for times before that load. So was the second of two tenants that were restored one at a time.
- **Cause:** An import into a cluster without a watermark starts the alert rules at the present, but only in the tenants that have rules by then. A later rule starts at the watermark, which was still at the end of the history.
- **Fix:** If a tenant has no alert rule, and the watermark has not reached the time of that import, a change of its rules first sets their start to the present. That time is in the start document of `anonymous`, whose rules always run. The field is the one of a replacement cluster, so no format changes.
- **Test:** `TestFirstAlertRulesAfterAnImportStartAtThePresent` in `test/tenants`.
- **Cost:** Those rules do not evaluate the backlog of their senders from before the load, as in a tenant that had them during the import.
- **What remains, from reading the code:** A further rule that is added before the watermark is current starts with the tenant's first ones.
