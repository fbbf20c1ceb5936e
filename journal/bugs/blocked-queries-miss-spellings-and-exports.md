# `blocked_queries` missed other spellings, and exports

- **Found by:** a model's independent test.
- **Showed as:** `load{env = "prod"}`, single quotes, `[60s]` for `[1m]` and a remote read all passed a pattern that blocks them in Mimir. The pattern `load{job="a b"}` blocked `load{job="ab"}`.
- **Cause:** The raw text was compared, without any whitespace, and only that of the parameter `query`.
- **Fix:** A pattern and a query are compared as the parser prints them, and a regular expression may match either that or the raw text. The selectors of remote reads, exports and federations are checked too.
- **Test:** `TestBlockedQueryIsBlockedInEverySpellingAndExport` in test/tenants.
- **Cost:** One more parse of each query of a tenant that has blocked queries.
