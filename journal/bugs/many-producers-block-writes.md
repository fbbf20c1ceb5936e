# Many values of `instance` blocked all writes

- **Found by:** a model's independent test, limits/20.
- **Showed as:** 390,000 one-off instances, within the series limits of a 256 MiB node, made every write fail with `memory-in-use`, also after a restart.
- **Cause:** the progress of each producer takes about 400 bytes, which no limit counted. The table never shrank.
- **Fix:** a node refuses the series of new producers beyond one for each 2,560 bytes of memory, and the table shrinks when producers expire. Leaving the surplus untracked was rejected: it would silently lose the protection of backlogs, and rules would not wait for it.
- **Tests:** `TestNewProducersAreRefusedWhenTheirMemoryIsUsed`, `TestExpiredProducersReleaseTheirMemory`.
- **Cost:** a new limit, 104,857 producers at 256 MiB. It is not per job, and writes in flight can exceed it.
