# A sender of `anonymous` can craft the hash of another tenant's series

A write names its series by a 128-bit hash, and labels are compared only by that. For `anonymous` it is plain XXH3, as in stored data of earlier
releases, and XXH3 is not cryptographic. Such a sender that knows a tenant's name and the labels of one of its series may be able to compute bytes
with the same hash. Its samples would then go into that series. It could read nothing. This follows from the design, and has not been tried.

Other tenants cannot do it, since [their hashes are one-way](../tenants.md#binding-a-write). A sender of `anonymous` usually has the cluster's
token, which can write for any tenant anyway. A fix is a secret per cluster in the tenants' masks, which the store and a restore would need too.
