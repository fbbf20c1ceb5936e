# A caller with a wrong key keeps a new node from founding a cluster

- **Found by:** a model's independent test, reserve/06. No release has it.
- **Shows as:** a joiner with another key calls a new single node in its first 3 s. That node is still not ready after the joiner has stopped. Its log names the caller and the remedy, a restart.
- **Cause:** that call is the only evidence that the node [replaces a member](replaced-first-node-has-new-key.md) whose key was on its lost disk.
- **Rejected:** two candidates can split a cluster, so neither was built. If the evidence expires, the node founds a second cluster while the real members are down or cut off. If joiners' calls are ignored, it does so when its only caller is another replaced member.
- **Fix:** a node without peer flags [cannot have been a member](../founding.md) of a larger cluster, and one with them needs a key file. The evidence is deleted.
- **Test:** `TestCallerWithAnotherKeyDoesNotStopAStandaloneNode`.
