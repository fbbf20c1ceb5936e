# The rules of a second tenant ran over its imported history

- **Found by:** a model's independent test.
- **How it showed:** A new cluster imported one tenant. Another then posted its rules, and imported a history that ended later. If that was over a day later, 2,880 of 5,520 samples of its recorded name were left. With an external label, `sum` counted twice in 70 of 120 steps. Rules that were posted just after a JSON import gave 240 points for 120. All imports reported success.
- **Cause:** The first import gives a start only to the tenants that have rules then, and after the first watermark no other got one. So the import omitted its recorded samples as steps of the rule, which then skipped those older than a day.
- **Fix:** In a cluster that began with an import or a restore, an import first gives its tenant a start, 10 minutes before the watermark. That needs a tenant without samples, a cluster without producers, and a watermark over 10 minutes old. The import then moves that start, as the first tenant's do.
- **Rejected:** A start for a tenant with samples. Moving it would drop the unstored points of a restored group. And one at a restore, whose groups continue the backup by themselves.
- **Test:** `TestRulesOfASecondTenantSkipItsImportedHistory`.
- **Regressions, open:** The start [bounds the groups of a later restore](import-before-a-second-restore-moves-its-rules.md), and lets [another tenant's sender get an import refused](sender-of-another-tenant-refuses-an-import.md). The fix stays, since the silent loss was worse.
- **Left:** A tenant with samples, such as a restored one, [still loses them](import-after-a-second-restore-loses-recorded-samples.md).
- **Cost:** That tenant's alert rules start at its first import. One epoch and one listing of names for each import that meets the other conditions.
