# backup and restore ignored flags, and passed a damaged backup

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** `restore --verify-only --export-rules` and `backup --verify --list` exited 0 for a damaged backup. `--verify-only` passed a `--tenant` that the backup lacked, and `--export-rules --tenant` wrote the rules of `anonymous`.
- **Cause:** each command took the first mode whose flag was set, and only a restore read `--tenant`.
- **Fix:** the modes exclude each other. `--verify-only` checks the tenant, and `--export-rules` and `--list` refuse one.
- **Test:** `TestBackupCommandsApplyOrRefuseEachFlag`.
- **Cost:** a script with such a combination now fails.
