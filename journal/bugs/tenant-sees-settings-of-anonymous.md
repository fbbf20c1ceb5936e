# A tenant saw the Alertmanager, the producers and the external labels of `anonymous`

- **Found by:** a model's independent test.
- **Showed as:** With a tenant's header and the cluster's read token, `/metrics` had the Alertmanager URL and the notification counts of `anonymous`, and the cluster's status counted all tenants' producers. `/federate` added `--external-label` to every tenant's series.
- **Cause:** The rules of `anonymous` registered their metrics with the node's own. The other two routes predate tenants.
- **Fix:** `anonymous` has a registry of its own, like every tenant. With the header, the status has the producers of those tenants. Only a federation of `anonymous` gets the external labels.
- **Test:** `TestTenantSeesNoSettingOrFigureOfAnonymous` in test/tenants.
- **Cost:** A tenant that federates no longer gets the external labels.
