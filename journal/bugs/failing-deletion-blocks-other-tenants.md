# A failing pending deletion blocks those of other tenants (open)

- **Found by:** a model's reading of the code. It was not reproduced.
- **Cause:** partitions must begin deletions in the order of their IDs, and [all tenants share that sequence](../tenant-rules.md#one-service-for-each-tenant). So `sendDeletionCommands` in `internal/rules/recording/deletion.go` stops at the first error. While that error persists, no later deletion of any tenant begins or finishes.
- **Sign:** the warning "A pending deletion did not advance, and is retried" in the log.
- **Test:** none.
