# A node with a full disk could not free its own files

- **Found by:** a model's independent test, maintenance/09.
- **Showed as:** after a restart with a lower `--retention-size`, the runbook's remedy, the node kept all its blocks and refused writes.
- **Cause:** expiry needs log entries for the cutoff, and a checkpoint after `--epoch-retention`, before it deletes a file.
- **Fix:** a node holds space in the file `disk-reserve`. It releases that once writes fail while its files exceed the limit. Until expiry has removed half of the excess it hands over its leaderships, or else refuses samples, since senders would fill the space in seconds. Waiting for the whole excess failed on three full nodes: two resumed, and their writes kept the third over its limit and unready.
- **Tests:** `TestReserveIsReleasedOnlyForExpiryOnAFullDisk`, `TestOnlyVoterLowOnSpaceTakesOnlyReservedCommands`, `TestNodeLowOnSpaceHandsOver`. With a busy sender and `--epoch-retention 30s`, a single node took writes again after 45 s.
- **Cost:** a sixteenth of the sample files, from 16 MiB to 1 GiB, once they have 4 MiB. A disk that was full before the upgrade has no reserve, and a lower `--retention` alone does not release it. By reading, a follower of healthy leaders can use it up for appends; replace that node.

A node whose files were too new to expire then refused samples for good, although space had been freed (a model's independent test, reserve/02). A release now ends after twice `--epoch-retention` plus 30 s (`TestReleaseOfTheReserveEndsIfNothingExpires`). It ends sooner [if space is freed](released-reserve-ignores-freed-space.md).

`TestFullDiskCannotExpireWithoutAReserveOrASizeLimit` is an expected failure for a disk without a reserve, and for a lower `--retention` alone. The case of the follower has no test.

**Failed:** releasing the reserve on any full disk, also without a size limit. That happens before the operator lowers anything, so samples take the space. In a unit test, a later `--retention-size` then found no reserve, which breaks the remedy that works today. A right fix must know how many bytes the cluster's cutoff would free; that was not built.
