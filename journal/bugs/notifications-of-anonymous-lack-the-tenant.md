# The notifications of `anonymous` lacked `X-Scope-OrgID`

- **Found by:** a model's independent test.
- **How it showed:** A multi-tenant Alertmanager in the `ruler_alertmanager_client_config` of `anonymous` refused every alert.
- **Cause:** The header had the tenant's label value, which is empty for `anonymous`.
- **Fix:** Requests to the Alertmanagers of the runtime configuration always name the tenant. Those to `--alertmanager-url` stay without it, since a proxy may add its own.
- **Test:** `TestOnlyTheAlertmanagersOfTheRuntimeConfigurationGetTheNameAnonymous`.
