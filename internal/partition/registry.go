package partition

import (
	"maps"
	"slices"

	"panedb/internal/wire"
)

// A registry gives each key to the first owner that registers it, so that all nodes agree on which
// of two colliding OTLP streams or deltas has a series or a timestamp. Only MetadataPartition uses them.
//
//	register = registry:byte count (key:8 owner:8 expiry:varint)*

// RegistryID selects a registry. Its values are in logs, and never change.
type RegistryID byte

const (
	// SeriesRegistry drops expired keys only when it is full.
	SeriesRegistry RegistryID = iota
	// TimestampRegistry drops expired keys at once.
	TimestampRegistry
	registryCount
)

// registryCapacities must be equal on all replicas. A full registry grants new keys without recording them.
var registryCapacities = [registryCount]int{SeriesRegistry: 1 << 18, TimestampRegistry: 1 << 16}

// The top groupBits of a key are its group, which can fill 1/groupShareDivisor of a registry.
const (
	groupBits         = 12
	groupShareDivisor = 4
)

// NewRegistryKey combines the hash of a group, such as a job, with that of a key.
func NewRegistryKey(group, key uint64) uint64 { return group<<(64-groupBits) | key>>groupBits }

func getKeyGroup(key uint64) uint64 { return key >> (64 - groupBits) }

// Registration requests Key for Owner. The key is kept at least until the lateness window has passed
// the highest Expiry of any request for it.
type Registration struct {
	Key, Owner uint64
	Expiry     int64
}

// DeniedIndexes is the result of EncodeRegistrations: the ascending indexes of the keys that have another owner.
type DeniedIndexes []int

// EncodeRegistrations returns a command that needs topology.ClusterVersion2. It is idempotent.
func EncodeRegistrations(id RegistryID, registrations []Registration) []byte {
	encoder := appendCommandHeader(nil, kindRegister)
	encoder.Byte(byte(id))
	encodeRegistrations(encoder, registrations)
	return encoder.Bytes
}

func encodeRegistrations(encoder *wire.Encoder, registrations []Registration) {
	encoder.Count(len(registrations))
	for _, registration := range registrations {
		encoder.Uint64(registration.Key)
		encoder.Uint64(registration.Owner)
		encoder.Varint(registration.Expiry)
	}
}

func decodeRegistrations(decoder *wire.Decoder) []Registration {
	registrations := make([]Registration, decoder.Count())
	for index := range registrations {
		registrations[index] = Registration{Key: decoder.Uint64(), Owner: decoder.Uint64(), Expiry: decoder.Varint()}
	}
	return registrations
}

type registryEntry struct {
	owner  uint64
	expiry int64
}

type registry struct {
	entries     map[uint64]registryEntry
	groupCounts map[uint64]int
	// lastCutoff spares repeated scans. It is not in checkpoints, because a repeated scan removes nothing.
	lastCutoff int64
}

func (r *registry) removeExpiredEntries(cutoff int64) {
	if cutoff != r.lastCutoff {
		r.lastCutoff = cutoff
		for key, entry := range r.entries {
			if entry.expiry < cutoff {
				delete(r.entries, key)
				r.groupCounts[getKeyGroup(key)]--
			}
		}
	}
}

func (r *registry) setEntry(key uint64, entry registryEntry) {
	if r.entries == nil {
		r.entries, r.groupCounts = map[uint64]registryEntry{}, map[uint64]int{}
	}
	if _, isKnown := r.entries[key]; !isKnown {
		r.groupCounts[getKeyGroup(key)]++
	}
	r.entries[key] = entry
}

// registryTable holds the registries of a partition. Only apply uses it.
type registryTable [registryCount]registry

// apply leaves the error of a malformed command in decoder. Keys with an expiry before cutoff have expired.
func (t *registryTable) apply(decoder *wire.Decoder, cutoff int64) (denied DeniedIndexes) {
	id, registrations := RegistryID(decoder.Byte()), decodeRegistrations(decoder)
	if id >= registryCount {
		decoder.Failf("unknown registry %d", id)
	}
	if decoder.Finish() != nil {
		return nil
	}
	selected, capacity := &t[id], registryCapacities[id]
	isFull := func(request Registration) bool {
		return len(selected.entries) >= capacity || selected.groupCounts[getKeyGroup(request.Key)] >= capacity/groupShareDivisor
	}
	if id == TimestampRegistry || slices.ContainsFunc(registrations, isFull) {
		selected.removeExpiredEntries(cutoff)
	}
	for index, request := range registrations {
		entry, isKnown := selected.entries[request.Key]
		switch {
		case isKnown:
			selected.setEntry(request.Key, registryEntry{entry.owner, max(entry.expiry, request.Expiry)})
			if entry.owner != request.Owner {
				denied = append(denied, index)
			}
		case request.Expiry >= cutoff && !isFull(request):
			selected.setEntry(request.Key, registryEntry{request.Owner, request.Expiry})
		}
	}
	return denied
}

func (t *registryTable) isEmpty() bool {
	return !slices.ContainsFunc(t[:], func(r registry) bool { return len(r.entries) > 0 })
}

// encode appends the registrations of each registry, by key.
func (t *registryTable) encode(encoder *wire.Encoder) {
	for _, selected := range t {
		registrations := make([]Registration, 0, len(selected.entries))
		for _, key := range slices.Sorted(maps.Keys(selected.entries)) {
			registrations = append(registrations, Registration{key, selected.entries[key].owner, selected.entries[key].expiry})
		}
		encodeRegistrations(encoder, registrations)
	}
}

func (t *registryTable) decode(decoder *wire.Decoder) {
	for id := range t {
		for _, registration := range decodeRegistrations(decoder) {
			t[id].setEntry(registration.Key, registryEntry{registration.Owner, registration.Expiry})
		}
	}
}
