# An import of several tenants sent before it had checked, and checked before it had sent

- **Found by:** a model's independent test.
- **Showed as:** with blocks of two Mimir tenants, a pending deletion of the second gave "nothing is sent", although the first was saved. And a tenant with only samples of 20 days ago was imported with exit status 0, after which the next tenant moved the watermark and they expired.
- **Cause:** the command checked, sent, finished and compared with the retention for one tenant after the other.
- **Fix:** each of those steps runs for all tenants before the next begins.
- **Tests:** `TestRefusedTenantKeepsAnImportFromSendingAnyOther`, `TestImportNamesATenantWhoseSamplesALaterOneExpires`.
- **Cost:** one more epoch for each tenant.
