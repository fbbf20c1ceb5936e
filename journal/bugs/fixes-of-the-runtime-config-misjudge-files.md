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

## Seven more, which release 4df59eb still has

| How it showed | Cause | Fix |
|---|---|---|
| While one tenant's token file was absent, another's rotation revoked its old token and gave the new one 401 | One absent token file made the whole file invalid. Its rest was used only to remove tokens | See below |
| One token file was deleted, the configuration was edited, and a second was deleted. The second token stayed valid | A deletion was told from a wrong path by the hash of the last valid text, which no edit could update any more | See below |
| The only node with the flag was removed, and its tokens stayed valid | Nothing called `markUnlisted` after a change of membership | The member with the least ID calls it at every poll. A first fix let every node without a file call it when the members changed. It missed the next row, and its calls grew with the square of the node count |
| A tenant was added and removed again by replacing all nodes. Its token stayed valid | The last file was an old one, which new nodes must not publish | The same. That file is still not published, but the tokens that it lacks end |
| An edit on one node published the ignored template of another for up to 11 s, so valid tokens got 401 | Until it had polled, the edited node answered that it lacked the cluster's configuration, as after a replacement | A node with an unpublished change holds the succession |
| A rollback that a restart delivered was dropped | Only memory had the time of the last read | The record has the time of the first read after each publication |
| A rollback on another node was still dropped if it came within 10 s of the content's first publication | That node had not read its file since, so the edit looked like a late copy | A node reads its file after each publication |

The first two had one cause: the node guessed from the whole text what had happened to one token file. It now saves the fact, which is the
hashes of the tokens that each token file last had. A file that it has read before and that is now absent or empty is *deleted*, and leaves the
rest valid. Any other absent file is a wrong path, and still changes nothing.

- The saved hashes stand in for a deleted file when the node looks for a change. Otherwise a lost mount would count as an edit, and publish that node's older file.
- They are not published. A node that has lost a mount may have missed that tenant's rotation, so it publishes the cluster's own tokens for that list.
- A first version published all of the cluster's tokens for that list. An independent test replaced one of the `write_tokens` beside the deleted file, and the old one stayed valid while another node's file had it. The node now also saves which tokens the configuration itself has listed.
- A reload in that state applies the rest, and its error says so. Failing without effect was not possible, since the poll applies the rest a second later.
- Rejected: a 503 for every unknown token while a token file is absent. The rotated tenant would still have had no working token.

**Tests:** `TestDeletedTokenFileAffectsOnlyItsOwnTokens`, `TestTokenEndsWithTheRemovalOfTheLastNodeThatListsIt`, `TestTokenEndsWhenAllNodesAreReplacedWithAnEarlierFile`, `TestEditDoesNotPublishTheIgnoredFileOfAnotherNode`, and the scenarios "rollback within one poll" and "rollback during a stop".
**Cost:** The local file `runtime-config-token-files` replaces `runtime-config-valid-hash`. A token file that is already absent when a node upgrades counts as a wrong path, so that node applies no change, and holds every revocation, until its key is removed; the changelog has that step. If the only node whose file has a tenant's current token is replaced by one with an older file, that tenant's writes get 503 until a file lists the token again.
