# What an independent test of tenants found

## The rate and the watermark

Three nodes held a tenant that started 480 s behind with half the `ingestion_rate` that it needed, and a tenant without limits. One node was killed
and restarted 40 s later. Each figure is one run.

| Share of the producers | Watermark's age after 480 s | With the fix, the highest of its 10 s readings in 420 s |
|---|---|---|
| 95%, no fault | 8 s | Not run |
| 95% | 158 s, and growing | 29 s |
| 30% | 158 s, and growing | 29 s |

The earlier measurement had no fault, and ended before the tenant reached the lateness window. After a fault, the watermark follows a
sender that seems to catch up, or a slow majority, and cannot tell that the rate is the cause.

| Option | Verdict |
|---|---|
| Ignore the slow producers of rate-limited tenants | No. Most of the wait was for producers classed as catching up, not as slow |
| Ignore all their producers | No. After a long outage, a tenant within its rate is limited while it catches up, and would lose samples |
| Exempt all old samples while the watermark is old | No. An overload ages the watermark too, and needs the limit most |
| Exempt a tenant's backlog once the watermark is 30 s old and the tenant sends samples at the end of the window | Chosen. The sender becomes current and loses nothing |

The exemption needs an earlier fault. Without that condition it also lifted the rate of a history load, which a test caught.

The exemption for a fault had three gaps: a node read the fault only once a second, a second fault replaced the first, and writes that failed were
charged at each retry. After an outage of 60 s, a tenant at 91% of its rate got 112 refusals in 140 s before the fixes, and none in 100 s after them.

## Hashes

XXH3 is not cryptographic, and `anonymous` must keep it for stored data. So it might have reached the hash of another tenant's series. By creating that
series first it would also have read the other's samples. No collision was computed; the tests inject them.

| Option | Verdict |
|---|---|
| Check the tenant of each resolved series | No. It needs the tenant on the wire, a lookup per sample, and an index with equal hashes |
| A secret per cluster | No. The store and a restore of files would need it |
| Disjoint ranges | Chosen. Other tenants' hashes have a fixed value in 32 bits, and `anonymous` flips one bit of a hash with that value |

That costs `anonymous` one comparison per key and one per searched hash.
Earlier releases stored 1 in 2^32 series under a marked hash, so a lookup tries that too and checks the tenant. A collision that was
stored by an earlier release on purpose stays until its series is archived.

Two other hashes decided a tenant without a comparison. A memtable now compares the bytes of a label, and `compiler.NodeID`, the key of graph nodes and
stored tiles, is SHA-256. Summaries are compared with `Equal` after their 64-bit fingerprint, except in placement's profiles and the reply dictionaries.

## Relabeling and notifications

- With `labelkeep`, the deltas 1, 1 and 5 of three hosts summed to 1, since their identities lacked the resource. They also lost `otel_temporality`, so `rate` accepted them.
- A changed password of an Alertmanager never applied, since senders are keyed by the URL without it.
- Renewals in a long outage sent no `X-Scope-OrgID` with their GET, and matched no link with `tenant=`, so tenants' alerts would have expired.
