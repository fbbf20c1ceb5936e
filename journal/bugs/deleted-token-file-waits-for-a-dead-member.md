# The token of a deleted file stayed valid while a member was down

- **Found by:** a model that read the [revocation of unlisted tokens](tenant-token-outlives-its-file.md).
- **Showed as:** One of three real nodes was killed or paused, and a tenant's token file was deleted on all. The token still got 200 and 204 after 40 s, when the test ended.
- **Cause:** The check needed an answer from every member, since one that is down may list the token. Only the member with the least ID ran it.
- **Fix:** A node knows which tokens its deleted file had. While a minority of the members is down, as the coordinator sees it, that node asks the live ones about those tokens only, and marks those that none lists. The messages and the document are those of cluster version 6, and nothing changes while all members are alive.
- **Result:** Reads got 401 and writes 503 after 9.7 s (killed) and 11.2 s (paused). The returning node never accepted the token, and a restored file worked again. A file that only one of two live nodes had lost revoked nothing. The same held with one node of release 60c1749.
- **Rejected:** Skipping dead members for all tokens: the restart of the only node with `--runtime-config` would revoke every tenant. Skipping any member that does not answer: one broken link would then count as a failure of that member.
- **Cost:** If every live node that lists a token loses its file by accident, while a node that still has it is down, that tenant's reads get 401 and its writes 503 until the node or a file returns. With one file on all of three nodes, that takes two lost mounts and a failure. Each node with a deleted file then calls the live members at each poll, until one lists the token or it is marked.
- **Left:** A [removed `--runtime-config`](runtime-config-depends-on-absent-nodes.md#a-removed-flag) still waits for all members, and a deleted file waits while half of them or more are down. Without that condition, one lost mount in a cluster of two would revoke a tenant during the restart of the other node, which `TestTokenGivesAccessOnlyWhileSomeFileListsIt` forbids.
- **Test:** `TestDeletedTokenFileWhileAMemberIsDown` in `internal/tenancy`. Five of its ten cases fail without the fix; the others are tokens that must stay.
