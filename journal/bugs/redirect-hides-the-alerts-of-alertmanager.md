# Behind a redirect, a late firing did not page

- **Found by:** a model's independent test.
- **Showed as:** Alertmanager was behind a redirect with status 308, as that of an ingress to HTTPS. All alerts arrived. After an outage, a late firing that only the overlap with another late one inhibited never paged, and the log did not name the redirect.
- **Cause:** The [refusal of a redirect that drops the alerts](alertmanager-client.md) refused every redirected GET. The lists of alerts and the status, which came later, use the same client. So no inhibited firing was extended, all ends were resent, and no abandoned alert was ended.
- **Fix:** The client refuses only a redirect that changes the method.
- **Test:** `TestAlertsAndStatusAreReadThroughARedirect`. `TestRedirectThatDropsTheAlertsIsAFailure` is unchanged. The script that found it now gets both pages from a real Alertmanager.
- **Cost:** None.
