# A crafted series can have the hash of another tenant's

A write names its series by a 128-bit XXH3 hash, and labels are compared only by that. XXH3 has no secret here and is not cryptographic.
A tenant that knows another's name and the labels of one of its series may be able to compute bytes with the same hash. Its samples would then
go into that series. It could read nothing. This follows from the design, and has not been tried.

A fix is a secret per cluster that seeds the hash of every tenant but `anonymous`. The store computes the same hash when it creates a
series and when it reads an index segment, so it would need that secret, and a restored directory with it.
