# A rule with `__meta_tenant_id` dropped every sample

- **Found by:** a model's independent test.
- **Showed as:** A `keep` rule from a Mimir configuration passed the check. Writes got 204, and 10 of 10 samples were dropped.
- **Cause:** Mimir sets that label while the rules apply. panedb did not.
- **Fix:** `RelabelSeries` sets it, and removes it afterwards.
- **Test:** `TestRelabelingAppliesToImportsAndSeesTheTenant` in test/tenants.
- **Cost:** None.
