# Years of retention could exhaust the memory mappings

- **Found by:** a model's independent test, as a suspicion beside operations/03.
- **Showed as:** in a model of the merges, a partition gained a block for every 9 to 36 hours without bound. Each is a mapping, so 64 partitions would pass Linux's 65,530 in one to four years. Not run on a node.
- **Cause:** blocks merged only up to 36 hours.
- **Fix:** while a partition has over 256 blocks, its oldest merge up to a sixteenth of its history, 96 days or 1 GiB. They expire in eighths, as imported blocks do.
- **Test:** `TestBlockCountIsBoundedOverYears`.
- **Cost:** such blocks are rewritten as they merge and expire. A partition that already has more blocks merges them after the upgrade, and keeps the inputs until its next checkpoint. Not measured. The mappings of a process got [their own bound](many-replicas-exhaust-mappings.md) later.
