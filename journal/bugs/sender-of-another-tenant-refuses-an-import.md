# The sender of another tenant gets a second import refused

Open. It is a regression of commit 11146b37.

- **Found by:** a model's independent test of [that fix](import-of-a-second-tenant-loses-recorded-samples.md), on one node and on three.
- **How it showed:** One tenant was imported. A second posted its rules, and imported the older part of its history. The sender of the first started. The rest of the second's history, with recorded series, then got `import-premature` for 15 minutes, or 400 as JSON, although that tenant had no sender. Release 60c1749 accepts it.
- **Cause:** The first part gives the tenant a start. With a start, `PlanImport` refuses the unstored steps of recorded names once there is a sender, and `hasSenderSamples` counts the producers of all tenants.
- **Why the commit stays:** This refusal is explicit, ends by itself, and loses nothing. The loss that the commit fixed was silent.
- **Fix:** None was tried. The published count of producers would have to be by tenant.
- **Test:** `TestSenderOfAnotherTenantRefusesTheSecondImportOfALaterTenant` is an expected failure.
- **Lead:** From reading, the plan gives the start, so a refused import leaves one too, and that tenant's restore can then be refused alike.
