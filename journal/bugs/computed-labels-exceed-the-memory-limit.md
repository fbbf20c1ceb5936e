# Computed labels can exceed a small memory limit

- **Found by:** a test written for the [pool of labels](../label-pool.md). Commit `67c12f7` removed it.
- **Showed as:** peaks of 245 and 283 MiB on a node of 256 MiB before the pool, and of 226 and 236 MiB with it, on busy cores.
- **Trigger:** two clients send 200 summaries, three times each, such as `count(sum by (computed) (label_replace(wide, "computed", "<200 digits>$1", "instance", "(.*)")) > -1)` over 10,000 series.
- **Suspected cause:** a table counts 160 bytes per group, whatever its labels. A pane close then numbers the groups of all live summaries at once, and is never refused. This was not traced.
- **Partial fix:** the cache of dictionaries is swept by received bytes, and not only once a second.
- **Test:** none. It passes within a tenth of the limit, so it could fail by chance.
