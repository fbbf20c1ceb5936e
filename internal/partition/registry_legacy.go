package partition

import (
	"cmp"
	"maps"
	"slices"

	"panedb/internal/wire"
)

// A registry gives each key to the first owner that registers it, so that all nodes agree on which
// of two colliding OTLP streams or deltas has a series or a timestamp. Only MetadataPartition uses them,
// and only for the points that get the labels of release 0.4.0.
//
//	register = registry:byte rule:byte count (key:8 owner:8 expiry:varint timestamp:varint)*

// RegistryID selects a registry. Its values are in logs, and never change.
type RegistryID byte

const (
	// SeriesRegistry drops expired keys only when it is full.
	SeriesRegistry RegistryID = iota
	// TimestampRegistry drops expired keys at once.
	TimestampRegistry
	registryCount
)

// RegistrationRule decides which registrations of a command are denied. Its values are in logs, and never change.
type RegistrationRule byte

const (
	// DenyOtherOwners denies every owner of a key but the first. Within a command, an owner
	// that is itself a key of the group comes after the others.
	DenyOtherOwners RegistrationRule = iota
	// DenyConcurrentOwners also grants a key to the successors of its first owner. It denies an owner from its
	// first registration on whose Timestamp is at most minSuccessionDelay after that of the key.
	DenyConcurrentOwners
	// DenyNewerKeys grants, of the registrations with one Owner, the key that has the oldest first Timestamp.
	DenyNewerKeys
	ruleCount
)

// minSuccessionDelay is in milliseconds. Owners that appear closer together have started side by side.
const minSuccessionDelay = 45_000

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
	// Timestamp is that of the sample that needs the key. The key keeps the first one.
	Timestamp int64
}

// DeniedIndexes is the result of EncodeRegistrations: the ascending indexes of the registrations that its rule denies.
type DeniedIndexes []int

// EncodeRegistrations returns an idempotent command.
func EncodeRegistrations(id RegistryID, rule RegistrationRule, registrations []Registration) []byte {
	encoder := appendCommandHeader(nil, kindRegister)
	encoder.Byte(byte(id))
	encoder.Byte(byte(rule))
	encodeRegistrations(encoder, registrations)
	return encoder.Bytes
}

func encodeRegistrations(encoder *wire.Encoder, registrations []Registration) {
	encoder.Count(len(registrations))
	for _, registration := range registrations {
		encoder.Uint64(registration.Key)
		encoder.Uint64(registration.Owner)
		encoder.Varint(registration.Expiry)
		encoder.Varint(registration.Timestamp)
	}
}

func decodeRegistrations(decoder *wire.Decoder) []Registration {
	registrations := make([]Registration, decoder.Count())
	for index := range registrations {
		registrations[index] = Registration{Key: decoder.Uint64(), Owner: decoder.Uint64(), Expiry: decoder.Varint(), Timestamp: decoder.Varint()}
	}
	return registrations
}

type registryEntry struct {
	owner             uint64
	expiry, timestamp int64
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

func (r *registry) isFull(key uint64, capacity int) bool {
	return len(r.entries) >= capacity || r.groupCounts[getKeyGroup(key)] >= capacity/groupShareDivisor
}

// registerKey returns the entry of request.Key, which a full registry does not keep.
func (r *registry) registerKey(request Registration, capacity int, cutoff int64) registryEntry {
	entry, isKnown := r.entries[request.Key]
	if !isKnown {
		entry = registryEntry{request.Owner, request.Expiry, request.Timestamp}
	}
	entry.expiry = max(entry.expiry, request.Expiry)
	if isKnown || (request.Expiry >= cutoff && !r.isFull(request.Key, capacity)) {
		r.setEntry(request.Key, entry)
	}
	return entry
}

// isConcurrentOwner records each such owner under a key of its own. Without room for that, every owner is one.
func (r *registry) isConcurrentOwner(request Registration, first registryEntry, capacity int, cutoff int64) bool {
	request.Key = NewRegistryKey(getKeyGroup(request.Key), request.Key+request.Owner)
	_, isRecorded := r.entries[request.Key]
	if !isRecorded && request.Timestamp > first.timestamp+minSuccessionDelay && !r.isFull(request.Key, capacity) {
		return false
	}
	r.registerKey(request, capacity, cutoff)
	return true
}

// registryTable holds the registries of a partition. Only apply uses it.
type registryTable [registryCount]registry

// apply leaves the error of a malformed command in decoder. Keys with an expiry before cutoff have expired.
func (t *registryTable) apply(decoder *wire.Decoder, cutoff int64) (denied DeniedIndexes) {
	id, rule, registrations := RegistryID(decoder.Byte()), RegistrationRule(decoder.Byte()), decodeRegistrations(decoder)
	if id >= registryCount || rule >= ruleCount {
		decoder.Failf("unknown registry %d or rule %d", id, rule)
	}
	if decoder.Finish() != nil {
		return nil
	}
	selected, capacity := &t[id], registryCapacities[id]
	if id == TimestampRegistry || slices.ContainsFunc(registrations, func(request Registration) bool { return selected.isFull(request.Key, capacity) }) {
		selected.removeExpiredEntries(cutoff)
	}
	for _, request := range registrations {
		if _, isKey := selected.entries[NewRegistryKey(getKeyGroup(request.Key), request.Owner)]; rule == DenyOtherOwners && !isKey {
			selected.registerKey(request, capacity, cutoff)
		}
	}
	for index, request := range registrations {
		entry := selected.registerKey(request, capacity, cutoff)
		registrations[index].Timestamp = entry.timestamp
		if entry.owner != request.Owner && (rule == DenyOtherOwners || rule == DenyConcurrentOwners && selected.isConcurrentOwner(request, entry, capacity, cutoff)) {
			denied = append(denied, index)
		}
	}
	if rule == DenyNewerKeys {
		return listNewerKeys(registrations)
	}
	return denied
}

func listNewerKeys(registrations []Registration) (denied DeniedIndexes) {
	oldestByOwner := map[uint64]Registration{}
	for _, request := range registrations {
		if oldest, isKnown := oldestByOwner[request.Owner]; !isKnown || cmp.Or(cmp.Compare(request.Timestamp, oldest.Timestamp), cmp.Compare(request.Key, oldest.Key)) < 0 {
			oldestByOwner[request.Owner] = request
		}
	}
	for index, request := range registrations {
		if oldestByOwner[request.Owner].Key != request.Key {
			denied = append(denied, index)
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
			entry := selected.entries[key]
			registrations = append(registrations, Registration{key, entry.owner, entry.expiry, entry.timestamp})
		}
		encodeRegistrations(encoder, registrations)
	}
}

func (t *registryTable) decode(decoder *wire.Decoder) {
	for id := range t {
		for _, registration := range decodeRegistrations(decoder) {
			t[id].setEntry(registration.Key, registryEntry{registration.Owner, registration.Expiry, registration.Timestamp})
		}
	}
}
