# A node refused samples for 20 minutes after space had been freed

- **Found by:** a model's independent test, as the remainder of reserve/02. No release has it.
- **Showed as:** a node over `--retention-size` filled its disk, and its files were too new to expire. An operator freed less than the size of its [reserve](full-disk-cannot-expire.md), and it still refused samples.
- **Cause:** a release ended only through expiry, its timeout, or free space of twice the reserve.
- **Fix:** the released file also records the free space. Once 1 MiB is freed by other means than expiry, and the reserve fits with 1 MiB to spare, the node refills it and accepts samples. On a tmpfs, one node and three took writes within 5 s after 6 MiB were freed.
- **Test:** `TestFreedSpaceEndsTheReleaseWithAFullReserve`.
- **Cost:** the refill writes up to 1 GiB at once. If senders fill the disk again, a new release starts, with a new timeout.
