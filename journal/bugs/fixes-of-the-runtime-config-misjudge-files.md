# The new rules for `--runtime-config` misjudged six kinds of file

- **Found by:** a model's independent test of [those rules](old-runtime-config-replaces-the-current.md) and of the revocation of unlisted tokens, before their release. Release bbeab1f passes the first four and the last.

| How it showed | Cause | Fix |
|---|---|---|
| A rotation was rolled out by replacing every node. The old token stayed valid, and the new one got 401 | The file of a new node was never a change | It is one if the cluster has never had it, and every peer answers that its file does not have the cluster's configuration |
| A rollback to an earlier content, by an edit on another node, was dropped | Any of the last 100 contents counted as a late copy | It is a late copy only if it was published after the node last read its previous file, as when the node was down |
| An edit with a wrong path of a token file, and a restart, locked the tenant out | Only memory had the hash of the last valid text, and without it the edit looked like a deleted token file | That hash is saved |
| A write with a wrong token published a file that was being rewritten in place, so other tenants got 401 | Such a write reads the file at once, and one read sufficed | A change needs two equal reads, a second apart |
| A restored token file stayed refused while another tenant's was absent | Only a wholly valid file listed tokens again | The rest of the file does too |
| `--write-token-file=<(command)` worked for one second | The second read of a pipe is empty, which now revokes | Only regular files are read again |

- **Tests:** four scenarios of `TestOnlyAChangeReplacesTheConfiguration`, `TestTokenGivesAccessOnlyWhileSomeFileListsIt`, `TestHalfWrittenFileIsNotPublished` and `TestSecretKeepsTheTokenOfAPipe`.
- **Cost:** An edit applies a second later. If a running node receives two changes late, the first returns until it has the second.
- **Open:** While one tenant's token file is absent, the file is invalid, so another tenant's rotation adds no token, and its new one gets 401. Its old one is still revoked. A 503 for every unknown token in that state was not tried.
- **Open too, as in bbeab1f:** A token that no file lists stays valid if the only node with the flag is removed, since no change of membership calls `markUnlisted`. It also stays if one token file is deleted, the configuration is edited, and then its own is deleted: the hash of the last valid text never follows that edit.
