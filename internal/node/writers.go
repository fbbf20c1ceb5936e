package node

import (
	"hash/maphash"
	"net/http"
	"sync/atomic"

	"panedb/internal/api"
)

var credentialsSeed = maphash.MakeSeed()

// knownWriters remembers the credentials of authorized writes. The rate limit answers before any
// authentication, and only the refusal of a real sender may hold the watermark.
type knownWriters struct{ hashes [1024]atomic.Uint64 }

func (k *knownWriters) findSlot(r *http.Request) (slot *atomic.Uint64, hash uint64) {
	hash = maphash.Comparable(credentialsSeed, [...]string{r.Header.Get("Authorization"), r.Header.Get(api.TokenHeader)})
	return &k.hashes[hash%uint64(len(k.hashes))], hash
}

// wrapHandler takes a handler that only authorized writes reach.
func (k *knownWriters) wrapHandler(handler http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slot, hash := k.findSlot(r); slot.Load() != hash {
			slot.Store(hash)
		}
		handler(w, r)
	})
}

// remove is called for a write whose credentials were rejected, as after the replacement of a token.
func (k *knownWriters) remove(r *http.Request) {
	slot, hash := k.findSlot(r)
	slot.CompareAndSwap(hash, 0)
}

func (k *knownWriters) contains(r *http.Request) bool {
	slot, hash := k.findSlot(r)
	return slot.Load() == hash
}
