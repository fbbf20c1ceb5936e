# A panic in a backup could end one node after another

- **Found by:** a model's reading of the code. Release bbeab1f has it.
- **Showed as:** nothing: no input that panics is known.
- **Cause:** the peer methods of backups open checkpoints of another cluster, and had no recovery. A scheduled backup runs inside the node, and the next node would find the same backup due.
- **Fix:** those methods, and the goroutine of the schedule, return a panic as an error. So do the goroutines that a backup or a restore starts, through `panics.Group`, and the read of the newest manifest at the start of a node.
- **Tests:** `TestPanicInAPeerRequestIsAnError`, `TestPanicInATransferIsAnError`.
- **Cost:** none.
