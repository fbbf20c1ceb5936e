# An owner that could dial no peer kept its queries

- **Found by:** a model's independent test, known-core/24.
- **Showed as:** Healthy nodes answered a repeated query only with 503, for most of 30 s.
- **Cause:** Each reply kept an owner available for 4 s, even if the coordinator called it dead. The probes of waiting queries renewed that.
- **Fix:** Only replies while the coordinator calls the node alive count.
- **Test:** `TestRepliesDoNotKeepADeadOwnerAvailable` in internal/fanout.
- **Cost:** None known.
