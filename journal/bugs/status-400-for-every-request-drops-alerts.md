# Status 400 for every request dropped all notifications

- **Found by:** a model's independent test.
- **Showed as:** Alertmanager had TLS for 100 s while `--alertmanager-url` said `http`. A firing of that time never paged, and its rule reported the health `ok`.
- **Cause:** Go's server, like nginx, answers a plain request at a TLS port with status 400. The sender took any 400 for a single alert as a refusal of that alert, and dropped it.
- **Fix:** Before it drops the alert, the sender requests Alertmanager's status. If that gets 400 too, the request counts as failed, and is retried. A POST without alerts was not chosen, since a receiver that is no Alertmanager may refuse it.
- **Limit, from reading:** If the server stops or recovers between the two requests, or only some servers behind one address answer 400, that notification is still dropped. A receiver that answers 400 both to an invalid alert and to the request for the status holds that alert's rule, which then reports an error.
- **Regression, repaired:** At first no answer counted as a failure too. A model's independent test showed that one invalid alert then held its rule for good behind a proxy that closes each GET (`TestRefusedAlertHoldsNoOtherBehindAProxyThatClosesGets`).
- **Test:** `TestStatus400ForEveryRequestDropsNoAlert`. The script that found it now gets the health `err`, and the page once Alertmanager is back.
- **Cost:** One more request for each alert that gets status 400.
