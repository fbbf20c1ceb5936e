package serieskey

import (
	"bytes"

	"github.com/zeebo/xxh3"
)

// TenantLabel is the last label of a stored key whose tenant is not the anonymous one; see package tenant.
const TenantLabel = "\xfftenant"

// Sum returns the hash of a stored key. TenantLabel enters it as a mask, not as bytes, so
// no key that a client sends has the SumClientKey of another tenant's series.
func Sum(key []byte) Hash {
	clientKey, value := SplitTenant(key)
	return SumClientKey(clientKey, GetTenantMask(value))
}

// SplitTenant returns a stored key without its TenantLabel, and the value of that or nil. Both alias key.
func SplitTenant(key []byte) (clientKey, value []byte) {
	if bytes.IndexByte(key, TenantLabel[0]) < 0 {
		return key, nil
	}
	for start := 0; ; {
		name, value, rest, ok := Next(key[start:])
		if !ok {
			return key, nil
		} else if len(rest) == 0 && string(name) == TenantLabel {
			return key[:start], value
		}
		start = len(key) - len(rest)
	}
}

// SumClientKey returns the Sum of key followed by the TenantLabel that has mask. key need not be valid.
func SumClientKey(key []byte, mask Hash) Hash {
	hash := xxh3.Hash128(key)
	return Hash{Hi: hash.Hi ^ mask.Hi, Lo: hash.Lo ^ mask.Lo}
}

// GetTenantMask returns the mask of a value of TenantLabel, or 0 if that is empty.
func GetTenantMask(value []byte) Hash {
	if len(value) == 0 {
		return Hash{}
	}
	return xxh3.Hash128(value)
}
