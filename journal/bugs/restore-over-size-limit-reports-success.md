# A restore over --retention-size reported success

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** a backup of 20 MiB was restored by files into a limit of 10 MiB. The command exited 0, and half of the samples expired seconds later.
- **Cause:** it checked the retention cutoff before the nodes, which measure themselves every 5 s, had reported their new size.
- **Fix:** it asks each live node for the cutoff of a measurement that starts after the request, and reports `restore-samples-refused` if that is after the oldest sample.
- **Rejected:** comparing the backup's size with the limit: that is for each node, and depends on its replicas and on what it has already.
- **Test:** `TestRestoreOverTheSizeLimitIsReported`.
- **Cost:** up to 5 s in a cluster with that flag, and the operation `measure`, at cluster version 6.
