# A forced recovery brought a revoked token back, and turned `--tenants` off

- **Found by:** a model's independent test.
- **Showed as:** A single node lost its log, and was recovered by force. It then accepted a revoked token and answered 401 to the one in its file. In an upgraded cluster, it saved a tenant's samples under `anonymous`.
- **Cause:** The recovery takes the documents back to the last checkpoint, and restores from the identity file only what that has. The file was not rewritten for the tenants' documents. The node's own file was unchanged, so it was not published again.
- **Fix:** The identity file is also rewritten after a change of the three documents of tenants. A request with the header waits until the node has applied its own `--tenants`.
- **Test:** `TestForcedRecoveryKeepsTheDocumentsThatIdentifySeries` in internal/coordinator.
- **Cost:** Each node rewrites its identity file for each new tenant and each change of the runtime configuration.
