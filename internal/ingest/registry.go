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
)

type cachedRegistration struct {
	isGranted bool
	expiry    int64
}

// otlpRegistry implements otlp.Registry for one request.
type otlpRegistry struct {
	*request
	extraLabels map[string]string
}

// RegisterSeries asks the partition only for what this node has not registered recently.
func (r otlpRegistry) RegisterSeries(ctx context.Context, requests []otlp.Ownership) (isGranted []bool, err error) {
	cache, now := r.service.registrations, r.batch.Now
	isGranted = make([]bool, len(requests))
	var uncachedIndexes []int
	var registrations []partition.Registration
	for index, ownership := range requests {
		if cached, isCached := cache.Get(ownership); isCached && now < cached.expiry {
			isGranted[index] = cached.isGranted
			continue
		}
		uncachedIndexes = append(uncachedIndexes, index)
		registrations = append(registrations, partition.Registration{Key: partition.NewRegistryKey(ownership.Job, ownership.Key), Owner: ownership.Owner, Expiry: now + registrationLifetime})
	}
	results, err := r.registerKeys(ctx, partition.SeriesRegistry, registrations)
	for position, result := range results {
		index := uncachedIndexes[position]
		isGranted[index] = result
		cache.Add(requests[index], cachedRegistration{result, now + registrationCacheTime})
	}
	return isGranted, err
}

// RegisterTimestamps keeps each key while a sample at its timestamp can be saved.
func (r otlpRegistry) RegisterTimestamps(ctx context.Context, requests []otlp.Ownership, timestamps []int64) (isGranted []bool, err error) {
	var extraHash uint64
	for name, value := range r.extraLabels {
		if value != "" && !r.batch.IsReplicaLabel([]byte(name)) {
			extraHash += xxh3.HashStringSeed(value, xxh3.HashString(name))
		}
	}
	registrations := make([]partition.Registration, len(requests))
	for index, ownership := range requests {
		// A later sample is refused, and must not occupy the registry until then.
		expiry := min(timestamps[index], r.batch.Now+batch.MaxClockLead)
		registrations[index] = partition.Registration{Key: partition.NewRegistryKey(ownership.Job, ownership.Key+extraHash), Owner: ownership.Owner, Expiry: expiry}
	}
	return r.registerKeys(ctx, partition.TimestampRegistry, registrations)
}

// registerKeys returns the results of a prefix of registrations if it fails.
func (r *request) registerKeys(ctx context.Context, id partition.RegistryID, registrations []partition.Registration) (isGranted []bool, err error) {
	for chunk := range slices.Chunk(registrations, maxCommandRegistrations) {
		shares := []share{{partition: partition.MetadataPartition, command: partition.EncodeRegistrations(id, chunk), registrationCount: len(chunk)}}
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
