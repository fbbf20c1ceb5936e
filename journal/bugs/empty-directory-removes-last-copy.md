# One start on an unmounted volume removed the last copy

**Found by** a model's independent test, membership/08.

**Symptom.** The intact directory then got `node-removed`, and every query was refused for good.

**Cause.** A new token at a member's address marked that member as lost, without any check.

**Fix.** The coordinator first asks the replicas of the member's groups. The join waits until each has a leader and a majority without that member. Admitting the new node and keeping the old one was rejected: balancing would move only copies onto the temporary directory.

**Test.** `TestEmptyDirectoryDoesNotReplaceTheLastCopy`.

**Cost.** A replacement waits for the elections, and for any other dead node of its groups.
