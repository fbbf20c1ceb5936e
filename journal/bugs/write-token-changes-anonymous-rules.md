# The senders' write token could change the rules of `anonymous`

- **Found by:** a model's review, and then a model's independent test.
- **Showed as:** POST and DELETE of the ruler API got 202 for `anonymous` with the write token, and with no token in a cluster that has none. Any sender could delete the operator's alerts.
- **Cause:** The routes needed the write token for every tenant. The groups of `anonymous` join the operator's rule files and page the operator's Alertmanagers.
- **Fix:** A change for `anonymous` needs the admin token. So does one for any tenant on a node with a read token but no write token, since a rule reads series.
- **Test:** `TestTokensOfTheRulerAPI` in internal/api.
- **Cost:** A client that changes the groups of `anonymous` needs another token.
