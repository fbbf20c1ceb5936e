package ingest

import (
	"context"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/otlp"
	"panedb/internal/partition"
)

const (
	maxCommandRegistrations = 4096
	maxCachedRegistrations  = 1 << 16
	// A node repeats the registration of a series after registrationCacheTime, long before registrationLifetime ends.
	registrationCacheTime = int64(6 * time.Hour / time.Millisecond)
	registrationLifetime  = int64(48 * time.Hour / time.Millisecond)
	// successorCacheTime bounds the time for which a node can miss that another has found a successor to be concurrent.
	successorCacheTime = int64(time.Minute / time.Millisecond)
)

type cachedRegistration struct {
	isGranted bool
	expiry    int64
}

// otlpRegistry implements otlp.Registry for one request.
type otlpRegistry struct {
	*request
	// replicaHash stands for the replica labels among the extra labels, and extraHash for the others.
	extraHash, replicaHash uint64
}

func (r *request) newOTLPRegistry(extraLabels map[string]string) otlpRegistry {
	registry := otlpRegistry{request: r}
	for name, value := range extraLabels {
		switch hash := xxh3.HashStringSeed(value, xxh3.HashString(name)); {
		case value == "":
		case r.batch.IsReplicaLabel([]byte(name)):
			registry.replicaHash += hash
		default:
			registry.extraHash += hash
		}
	}
	return registry
}

type registrationCacheKey struct {
	otlp.Ownership
	rule               partition.RegistrationRule
	recoveryGeneration uint64
}

func (r otlpRegistry) RegisterSeries(ctx context.Context, requests []otlp.Registration) (isGranted []bool, err error) {
	return r.registerUncached(ctx, partition.DenyOtherOwners, requests)
}

func (r otlpRegistry) RegisterSuccessors(ctx context.Context, requests []otlp.Registration) (isGranted []bool, err error) {
	return r.registerUncached(ctx, partition.DenyConcurrentOwners, requests)
}

func (r otlpRegistry) RegisterVersions(ctx context.Context, requests []otlp.Registration) (isGranted []bool, err error) {
	return r.registerUncached(ctx, partition.DenyNewerKeys, requests)
}

// registerUncached asks the partition only for what this node has not registered recently.
func (r otlpRegistry) registerUncached(ctx context.Context, rule partition.RegistrationRule, requests []otlp.Registration) (isGranted []bool, err error) {
	cache, now := r.service.registrations, r.batch.Now
	isGranted = make([]bool, len(requests))
	var uncachedIndexes []int
	for index, request := range requests {
		cached, isCached := cache.Get(registrationCacheKey{request.Ownership, rule, r.cluster.RecoveryGeneration})
		isGranted[index] = cached.isGranted
		if !isCached || now >= cached.expiry || (cached.isGranted && request.Timestamp == otlp.ConcurrentTimestamp) {
			uncachedIndexes = append(uncachedIndexes, index)
		}
	}
	if rule == partition.DenyNewerKeys && len(uncachedIndexes) > 0 { // It compares the registrations of one command.
		uncachedIndexes = uncachedIndexes[:0]
		for index := range requests {
			uncachedIndexes = append(uncachedIndexes, index)
		}
	}
	registrations := make([]partition.Registration, len(uncachedIndexes))
	for position, index := range uncachedIndexes {
		registrations[position] = r.newRegistration(requests[index], now+registrationLifetime)
	}
	results, err := r.registerKeys(ctx, partition.SeriesRegistry, rule, registrations)
	for position, result := range results {
		index, cacheTime := uncachedIndexes[position], registrationCacheTime
		if rule == partition.DenyConcurrentOwners && result {
			cacheTime = successorCacheTime
		}
		isGranted[index] = result
		cache.Add(registrationCacheKey{requests[index].Ownership, rule, r.cluster.RecoveryGeneration}, cachedRegistration{result, now + cacheTime})
	}
	return isGranted, err
}

func (r otlpRegistry) newRegistration(request otlp.Registration, expiry int64) partition.Registration {
	key := partition.NewRegistryKey(request.Job, request.Key)
	return partition.Registration{Key: key, Owner: request.Owner, Expiry: expiry, Timestamp: min(request.Timestamp, r.batch.Now+batch.MaxClockLead)}
}

// RegisterTimestamps keeps each key while a sample at its timestamp can be saved.
func (r otlpRegistry) RegisterTimestamps(ctx context.Context, requests []otlp.Registration) (isGranted []bool, err error) {
	registrations := make([]partition.Registration, len(requests))
	for index, request := range requests {
		request.Key += r.extraHash
		// A later sample is refused, and must not occupy the registry until then.
		registrations[index] = r.newRegistration(request, min(request.Timestamp, r.batch.Now+batch.MaxClockLead))
	}
	return r.registerKeys(ctx, partition.TimestampRegistry, partition.DenyOtherOwners, registrations)
}

func (r otlpRegistry) ObserveStream(source uint64, stream otlp.Registration, isFirstOwner bool) (isInterleaved bool) {
	return r.service.successors.ObserveStream(source+r.extraHash+r.replicaHash, stream, isFirstOwner)
}

// registerKeys returns the results of a prefix of registrations if it fails.
func (r *request) registerKeys(ctx context.Context, id partition.RegistryID, rule partition.RegistrationRule, registrations []partition.Registration) (isGranted []bool, err error) {
	for chunk := range slices.Chunk(registrations, maxCommandRegistrations) {
		shares := []share{{partition: partition.MetadataPartition, command: partition.EncodeRegistrations(id, rule, chunk), registrationCount: len(chunk)}}
		if err := r.deliverShares(ctx, shares, r.service.config.Limits.Timeout); err != nil {
			return isGranted, err
		}
		results := slices.Repeat([]bool{true}, len(chunk))
		for _, index := range shares[0].reply.indexes {
			results[index] = false
		}
		isGranted = append(isGranted, results...)
	}
	return isGranted, nil
}
