# A remote read of only a replica label returned every series

- **Found by** a model's independent test.
- **How it showed:** A remote read with only `{__replica__="a"}` returned every series without that label.
- **Cause:** An equality on a replica label also matches its absence, because Prometheus adds one for each external label.
- **Fix:** Prometheus adds those to a valid selector. So if no other matcher excludes the empty value, the user has written the equality, and it stays exact.
- **Test:** `TestRemoteReadOfOnlyAReplicaLabelSelectsNoOtherSeries`.
- **What stays:** `up{__replica__="a"}` has the bytes of `up` from that replica.
