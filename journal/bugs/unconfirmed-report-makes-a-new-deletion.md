# Two failures made the repetition of a deletion a new one

Both were found by a model's reading of the code. In both, the repetition removed what had been acknowledged since the first reply.

| | The commit that reports the result | A tenant that the node cannot confirm |
|---|---|---|
| Trigger | That commit takes effect, and its node gets an error | In a cluster that 7a90b46 founded, a call with `X-Scope-OrgID` reaches a node without a quorum |
| Cause | The commit removes the result, and the client has had 503 | The API refused the call before the code that keeps the time of a failed one |
| Fix | The node remembers the failed report, and puts the result back with its next commit, unless an equal call has followed | With the admin token, the call reaches that code, for the tenant that the node last knew, and fails there |
| Test | `TestRepetitionAfterAnUnconfirmedReportIsNoNewDeletion` | `TestDeletionOfAnUnconfirmedTenantReachesItsHandler`, `TestCallWithAnUnconfirmedTenantKeepsItsTime` |

- **Rejected:** replying 204 after the failed commit. If that had no effect, the next equal call would get 204 and delete nothing.
- **Limit:** until the node reaches the coordinator, only it knows of the failure, and its reply says so. If `--tenants` is turned on during the cut-off, the repetition is another tenant's, and needs the `end` of the reply.
- **Cost:** the 503 of the second case comes 15 s later, as that of any call without a quorum.
