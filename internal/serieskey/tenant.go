package serieskey

import (
	"bytes"
	"crypto/aes"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"
)

// TenantLabel is the last label of a stored key whose tenant is not the anonymous one; see package tenant.
const TenantLabel = "\xfftenant"

// Sum returns the hash of a stored key. TenantLabel selects the TenantHasher and is not hashed as
// bytes, so a client that sends it does not get the hash of another tenant's series.
func Sum(key []byte) Hash {
	clientKey, value := SplitTenant(key)
	return NewTenantHasher(value).SumKey(clientKey)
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

// TenantHasher hashes the keys of one tenant's client. The zero value is that of the anonymous
// tenant. It is not safe for concurrent use.
//
// A client may be able to choose the XXH3 hash x of its key. The anonymous tenant's hash is x, except that it never has
// tenantMarker. Another tenant's hash is AES(x ^ mask) ^ x, with a fixed AES key, and then always has tenantMarker.
// That function is one-way, so no client can reach the hash of a series of another tenant.
type TenantHasher struct{ state *tenantState }

type tenantState struct {
	mask Hash
	// block is here because an argument of cipher.Block escapes to the heap.
	block [aes.BlockSize]byte
}

// tenantMarker is a value of the low 32 bits of Hash.Hi, which hash tables do not use. It is that of the XXH3 hash of
// {__name__="marked"}, so that tests have such a key. The anonymous tenant has tenantMarker ^ 1 in its place.
const tenantMarker = 0x295ce2a5

var fixedCipher, _ = aes.NewCipher([]byte("panedb tenant v1")) // The key has a valid size.

// NewTenantHasher takes a value of TenantLabel, which is empty for the anonymous tenant.
func NewTenantHasher(value []byte) TenantHasher {
	if len(value) == 0 {
		return TenantHasher{}
	}
	digest := sha256.Sum256(value)
	return TenantHasher{&tenantState{mask: Hash{Hi: binary.LittleEndian.Uint64(digest[:]), Lo: binary.LittleEndian.Uint64(digest[8:])}}}
}

// SumKey returns the Sum of key followed by the tenant's TenantLabel. key need not be valid.
func (h TenantHasher) SumKey(key []byte) Hash {
	hash, s := xxh3.Hash128(key), h.state
	if s == nil {
		if uint32(hash.Hi) == tenantMarker {
			hash.Hi ^= 1
		}
		return hash
	}
	binary.LittleEndian.PutUint64(s.block[:], hash.Hi^s.mask.Hi)
	binary.LittleEndian.PutUint64(s.block[8:], hash.Lo^s.mask.Lo)
	fixedCipher.Encrypt(s.block[:], s.block[:])
	return Hash{Hi: (hash.Hi^binary.LittleEndian.Uint64(s.block[:]))&^math.MaxUint32 | tenantMarker, Lo: hash.Lo ^ binary.LittleEndian.Uint64(s.block[8:])}
}
