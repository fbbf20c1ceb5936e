# During an upgrade, `--runtime-config` applied only on its node

- **Found by:** a model's independent test.
- **Showed as:** Below cluster version 5, one node relabeled `anonymous` and the others did not. A sample that was resent through another node counted twice.
- **Cause:** A node used its own file until the cluster had a configuration, and none is published below version 5.
- **Fix:** A node uses only the cluster's configuration. From version 5, its writes wait until it has published its file. Before that, a write with an unknown token gets 503 from a node that has a file.
- **Test:** `TestFileAppliesToNoNodeBeforeVersion5` in internal/tenancy.
- **Cost:** None.
