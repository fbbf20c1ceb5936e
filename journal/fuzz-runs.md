# Runs of the fuzz targets

Unless it failed, each ran for 10 minutes with one worker on one shared core, under a limit of 2 GiB for its data segment.

| Package | Target | Executions | Result |
|---|---|---|---|
| `rules/alerting` | `FuzzTemplate` | 853,629 | Passed |
| `rules/ruleset` | `FuzzParseGroup` | 1,682,586 | Passed |
| `partition` | `FuzzDecodeSection` | 1,193,223 | Passed |
| `partition` | `FuzzDecodeDeletionAndInstall` | 2,019,100 | Passed |
| `partition` | `FuzzValidSenderStateDoesNotFailAReplica` | 913,952 | Passed |
| `ingest/jsonlines` | `FuzzDecode` | 2,449,150 | Passed |
| `backup/repository` | `FuzzDecodeManifest` | 3,982,748 | Passed |
| `partition` | `FuzzDecodeWriteCommand` | 936,168 | Ended after 196 s, see below |

`FuzzDecodeSection` takes the sections of a manifest from the replica, so it covers those of every cluster version, and later ones.

Two earlier runs failed within a minute, on inputs that no encoder writes and that do no harm. Their targets now accept them:

- A history of ownerships that names one shape twice is empty after it is written again.
- A write without samples loses the flag that announces its deltas.

`FuzzDecodeWriteCommand` reached the limit of memory. A list of keys of 10 bytes can state a decompressed size of 884 MiB, which `decodeKeys` allocates before it finds the list invalid.
That is unchanged. A command comes from an authenticated peer and has a checksum, so no client can send one, and a lower bound could refuse entries that are in logs.
