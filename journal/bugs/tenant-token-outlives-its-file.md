# A tenant's token stayed valid after its file was deleted

- **Found by:** a model's review, and then a model's independent test.
- **Showed as:** After a deleted `read_token_file`, and after a restart without `--runtime-config`, the tenant's token still got 200. The docs said so.
- **Cause:** Neither gives a valid file, and only a valid file changed the configuration.
- **Fix:** From cluster version 6, such a node asks every other which of the cluster's tokens its files list. Those that none lists go into the document `tenants/unlisted-tokens`, and give no access: reads get 401, and writes 503, so an accident loses no sample. A node whose file lists one again removes it. An edit that names a wrong path is still only an invalid file.
- **Rejected or failed:** Publishing the configuration without the missing tokens: one node with a lost mount would revoke a tenant for the whole cluster, and with no token left, a node without the cluster's tokens would be open to all.
- **Test:** `TestTokenGivesAccessOnlyWhileSomeFileListsIt` in internal/tenancy; `TestUnlistedTokenGivesNoAccessAndLosesNoSample` in internal/api.
- **Cost:** A new document and peer call. While a member is down, such a token stays valid, since its files may list it ([fixed for a deleted file](deleted-token-file-waits-for-a-dead-member.md)); a valid file without the token revokes it at once.
