# The runtime configuration can be old, or return, where a node was absent

- **Found by:** models that read the fixes of the runtime configuration. The tests in `internal/tenancy/known_test.go` then showed all four cases; none was run on real nodes.
- **State:** Open. No fix was built: the one that each case suggests breaks a more ordinary use, which an existing test demands.

| Case | Cause | What its evident fix would break |
|---|---|---|
| A token whose file is deleted stays valid while a member is down | That member's file may still list it | One node with a lost mount would revoke a tenant while the others restart |
| An edit on a stopped node replaces a later change | A change has the time at which its node first read it | Ignoring it would ignore the edit with a restart, and a file's own time is that of its mount on Kubernetes |
| New nodes publish a file that was replaced at cluster version 5 | That version kept no list of its changes, so the file looks new | A change that is rolled out by replacing all nodes would never apply in an upgraded cluster |
| A node that is cut off misses the very first configuration | A cluster without one takes writes without a coordinator | Every such cluster's writes would depend on the coordinator |
