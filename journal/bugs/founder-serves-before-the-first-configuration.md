# A founder without `--runtime-config` served before its peer had published the file

- **Found by:** a model's independent test, in 8 of 8 foundings.
- **Showed as:** One of three new nodes has the flag, and senders keep retrying, as after the loss of a cluster. For up to a second the other two answered a tenant's valid token with 401, so Prometheus dropped the batch. They also saved samples without relabeling, so a resend counted twice.
- **Cause:** Only a node with the flag waited for the configuration.
- **Fix:** At its first start, a node without the flag asks each member whether it has a file to apply, and serves only after that.
- **Cost:** One call for each member, whose connection stays for 10 minutes: a founding of 64 nodes held 19,484 descriptors instead of 12,256. A new node of a cluster without a configuration is ready 5 s later if a member is down or of an earlier release.
- **Left:** A founder that needs over 5 s for its file is not awaited. That is the case of a [node that is cut off](runtime-config-depends-on-absent-nodes.md).
- **Tests:** `TestFounderWithoutAFileWaitsForThatOfAPeer`, `TestFoundersWithoutAFileWaitOnlyForPeersThatDoNotAnswer`.
