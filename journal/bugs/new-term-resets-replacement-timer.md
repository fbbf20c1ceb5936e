# A voter's restart reset `--replace-after`

- **Found by:** a model's independent test, zones/05.
- **Showed as:** with 40 s, and the restart of a metadata voter after 30 s, the replacement started after 70 s.
- **Cause:** a member's silence was soft state of the coordinator, and a voter's restart starts a new term.
- **Fix:** each epoch commits the downtime of the unreachable members, from cluster version 3 on. The replacement now starts after 43 s.
- **Rejected:** a committed time of failure would count a stop of the whole cluster, and replace nodes that start seconds late. A timer on every node would not survive a rolling restart.
- **Test:** `TestDowntimeSpansTermsButNotTheTimeBetweenThem`.
