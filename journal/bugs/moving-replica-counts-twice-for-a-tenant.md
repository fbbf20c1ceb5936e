# A moving replica counted twice toward a tenant's series limit

- **Found by:** a model's independent test.
- **Showed as:** During a drain of one of five nodes, a tenant at 90 to 95% of `max_global_series_per_user` got `too-many-series`, and its senders dropped those samples.
- **Cause:** A node added the series of its open replicas to the reported ones of the partitions that the cluster's map did not list for it. A replica that is arriving or leaving is in both.
- **Fix:** The reported counts cover the partitions without an open replica. An arriving replica that is still behind counts too few, which the verification with the leaders corrects near the limit.
- **Test:** `TestReplicaThatTheMapDoesNotListIsNotRemote`.
