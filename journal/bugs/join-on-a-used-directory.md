# `--join` was ignored in a used directory

**Found by** a model's independent test, membership/05.

**Symptom.** `panedb node add --join` ran a separate cluster if a plain `panedb serve` had used the directory.

**Cause.** A saved identity was never compared with the seeds.

**Fix.** A node that is the only member of its cluster probes its seeds, and exits if they belong to another. If it never had a peer, it waits until they answer.

**Test.** `TestDirectoryOfAnotherClusterDoesNotJoin`, `TestSingleNodeDirectoryWaitsForItsSeeds`.

**Cost.** A single node whose `--join` names a node that is not running waits for it.

**Later.** A node now [waits for every listed peer](../founding.md). `TestSurveyNeedsEveryListedPeer` replaces the test of the wait for seeds.
