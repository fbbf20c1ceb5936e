# An old disk forked the cluster despite `--join`

**Found by** a model's independent test, replication/01.

**Symptom.** After all nodes were killed, the first returned with a disk from before the growth while its peers were slow to start. It led alone, and 100 acknowledged samples were lost.

**Cause.** A peer answers probes before it has opened its log, and serves its catalog only afterwards. The sole voter took a failed request for the catalog as an answer. A directory that named removed nodes did not wait for its seeds at all.

**Fix.** While a seed or a caller is known to be a member, the sole voter waits until a peer has sent its catalog. A directory with one member waits for every seed that is not the address of a node in its catalog.

**Test.** `TestDiskFromBeforeTheGrowthWaitsForTheCatalogOfItsSeed`, `TestLastSurvivorWaitsOnlyForSeedsThatItDoesNotKnow`.

**Cost.** The last node of a cluster does not start while `--join` names a removed node by an address other than the advertised one; its log says to remove the flag. By reading, an old disk still forks if every seed is down and has reused the address of a node that this disk lists as removed.

A suspicion of the same test: `--initial-peers` had no such effect. Now an initial peer that answers as a member, and that the saved catalog lacks, counts as such a seed. Silent ones delay the start by at most 2 s. `TestDiskFromBeforeTheGrowthWaitsForTheCatalogOfAnInitialPeer` shows it.

## Reused addresses

A model's independent test, ledger/04: two of three nodes are removed by force, and empty nodes take their addresses. The survivor then gets a disk from between those steps, and starts alone. It acknowledges writes as a cluster of its own.

That start has the same disk, flags and silence as an ordinary restart of the survivor before the replacements exist. Waiting for the former addresses would stop every cluster that has shrunk to one node, until its flags are edited, also on f86673b's documented procedure.

That cost was [accepted later](../founding.md): the node waits for every listed address, and `panedb init` ends the wait. `TestSurveyNeedsEveryListedPeer` shows it.

**Later.** A node now [waits for every listed peer](../founding.md). `TestSurveyNeedsEveryListedPeer` replaces the test of the wait for seeds.
