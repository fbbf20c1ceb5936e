package serieskey

// FindLegacyHash returns the hash under which a release without tenants may have stored the anonymous series
// with hash. Such a release did not avoid tenantMarker, so found is set for 1 in 2^32 series.
func FindLegacyHash(hash Hash) (legacy Hash, found bool) {
	return Hash{Hi: hash.Hi ^ 1, Lo: hash.Lo}, uint32(hash.Hi) == tenantMarker^1
}
