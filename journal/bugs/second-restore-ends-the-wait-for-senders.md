# The restore of another tenant from a later backup refuses the backlog of the first

- **Found by:** reading, and then a model's independent test.
- **State:** Open. One attempt failed.
- **Shows as:** An empty cluster restores one tenant from a backup that is 30 minutes old, and then another from a current one. Of the 120 scrapes in the backlog of the first, 80 get `sample-too-late`.
- **Cause:** The second restore replaces the awaited senders, and moves the cluster's only watermark to its own newest sample.
- **Attempt:** It kept the older senders, and limited that move as an import's is. On a real node all 120 scrapes were saved. But the restore exited with 0 while the second tenant's samples stayed invisible: its query had no answer after 120 s, and nothing ends that wait if the first tenant has no sender. That is ordinary when tenants are restored to be inspected, so it was not committed.
- **Next:** Refuse the second restore while the senders are awaited, and name the call that ends the wait.
- **Test:** `TestRestoreOfAnotherTenantFromALaterBackupEndsTheWaitForSenders` is the expected failure.
