# The runtime configuration can be old, or return, where a node was absent

- **Found by:** models that read the fixes of the runtime configuration.
- **State:** Open. The tests in `internal/tenancy/known_test.go` show the cases below. That of a [deleted token file](deleted-token-file-waits-for-a-dead-member.md) is fixed while most members are alive.

## A removed flag

`--runtime-config` is removed from the live nodes, or the nodes that list a token are replaced, while a member is down. The token stays valid, since that member's file may list it.
No fix was built. The live nodes see the same when the flag has moved to that member, which is then the only node with it, and its restart would revoke every tenant.
A file with `overrides: {}` revokes at once.

## An edit on a stopped node

A change has the time at which its node first read it. So an edit on a stopped node replaces a different one that was made later on a running node. Three real nodes showed that.
The table has the change that stayed, in three orders of events. The later one is correct.

| Variant | The stopped node is edited first | It is edited last | A link on it is switched last, to a file that was prepared before |
|---|---|---|---|
| The present code | Earlier | Later | Later |
| Attempt 1: the edit is outdated if the cluster has had a change during the stop (on the fake coordinator) | Later | Earlier | Not run |
| Attempt 2: the edit has the file's `ctime`, which no copy preserves (on real nodes) | Later | Later | Earlier |

Each attempt drops an operator's last change, with any revocation in it, in an order that works today. Attempt 1 passed all other tests of the package, so the scenario "change during a stop, after one on another node" now demands its order.
Attempt 2 would fail likewise for a changed path in the flag, a new image or a file server with a slow clock, and gains nothing where a mount sets the time. It could be narrowed by saving the directory of each file; that was not built.

## A file that was replaced at cluster version 5

That version kept no list of its changes. So when all nodes are replaced, a file that the cluster once had looks new, and applies again.

- **Attempt:** New nodes publish nothing while the cluster has no list. The old token stayed revoked, but a file that the cluster had never had was ignored too. No token worked in either case, since no file listed the cluster's.
- **No fix can tell the two apart.** On the fake coordinator, a cluster of version 5 that had the files A and then B, and one that only had B, had equal documents and equal files on their node, byte for byte. New nodes with A must be ignored in the first, and applied in the second.
- **Not built:** A node that still has A at the upgrade could add it to the list. That misses every cluster whose files were all edited.

## A node that is cut off from the first configuration

A cluster without a configuration takes writes without a coordinator. Of three real nodes, the one that was cut off answered 503, since its partitions had no quorum. But the write that was waiting when the link returned was saved without its `labeldrop`.

- **Attempt:** The first configuration is published only once every member has answered. The connected nodes then saved without relabeling too, and a valid token got 401, for as long as the member was away. The waiting write was still saved with its label.
- **An earlier attempt,** [the lease for every cluster](node-acts-on-old-tenant-settings.md), stopped the writes of clusters that have no configuration while they had no coordinator.
- A node that is cut off receives the same whether or not the others load a file. So one of those two must wait, or the first configuration is missed. Asking its peers adds nothing, since they already relay its calls to the coordinator.
