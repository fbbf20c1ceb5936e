package node

import (
	"hash/maphash"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/bcrypt"

	"panedb/internal/api"
)

var credentialsSeed = maphash.MakeSeed()

// knownWriters remembers the credentials of authorized writes. The rate limit answers before any
// authentication, and only the refusal of a real sender may hold the watermark.
type knownWriters struct {
	hashes [1024]atomic.Uint64
	// nextCheckAt is the Unix time in nanoseconds before which checkPassword checks no other.
	nextCheckAt atomic.Int64
}

// passwordCheckInterval bounds the work that refused requests cause, since one check takes tens of milliseconds.
const passwordCheckInterval = time.Second

// checkPassword reports whether users, which may be empty, allow a write that the rate limit has refused, and remembers
// its credentials if so. After a start, the rate limit can refuse a sender before the node has taken any write of it.
func (k *knownWriters) checkPassword(r *http.Request, users map[string]string, now time.Time) bool {
	if len(users) > 0 {
		user, password, _ := r.BasicAuth()
		nextCheckAt := k.nextCheckAt.Load()
		if users[user] == "" || now.UnixNano() < nextCheckAt || !k.nextCheckAt.CompareAndSwap(nextCheckAt, now.Add(passwordCheckInterval).UnixNano()) ||
			bcrypt.CompareHashAndPassword([]byte(users[user]), []byte(password)) != nil {
			return false
		}
	}
	slot, hash := k.findSlot(r)
	slot.Store(hash)
	return true
}

// isWriter reports whether a write that the rate limit has refused would have been authorized.
func (n *Node) isWriter(r *http.Request) bool {
	if n.writers.contains(r) || n.server.HasWriteToken(r) {
		return true
	} else if n.config.Tokens.Write != nil {
		return false
	}
	clients, err := n.config.readAllowedClients()
	return err == nil && n.writers.checkPassword(r, clients.Users, time.Now())
}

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
