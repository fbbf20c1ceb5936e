# The UI counted other tenants' producers, and signed a tenant out

- **Found by:** a model's independent test.
- **Showed as:** With an empty tenant field, Producers listed the hosts of `anonymous` under the counts of all tenants. A named tenant had no Silent figure, so it showed no lagging producer above its dead hosts. With a tenant's token, the Cluster page opened the login dialog every 5 s, and Cancel dropped the token.
- **Cause:** The page took its counts from the cluster's status without a header, and the usage had no count of silent producers. The Cluster page called a route that a tenant's token cannot use.
- **Fix:** The page names `anonymous`, and the usage counts silent producers. The tenant's status says whether the token can read the cluster's, and the Cluster page asks that first.
- **Rejected or failed:** A 401 without a challenge: it opens no dialog, but Chromium still drops the token.
- **Test:** `TestProducersPageCountsOnlyItsTenant` and `TestClusterPageDoesNotSignATenantOut` in test/ui.
- **Cost:** None.
