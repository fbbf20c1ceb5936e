// Package work counts the work of reads, and admits it to the cores of one node.
//
// # Contract
//
// Work is counted, not timed, so its cost does not change with load. Admission,
// placement, explain and the query log all use that one cost.
//
// A context carries the Origin of a request, which orders its jobs in the Queue of
// every node, and a Meter, which adds up the work done for it.
//
// A job holds a Ticket only while it computes, never while it waits for another
// job or node. Queues therefore cannot deadlock.
package work

import (
	"cmp"
	"context"
	"sync"
	"time"

	"panedb/internal/tenant"
	"panedb/internal/wire"
)

// Origin says for whom a job runs.
type Origin struct {
	// Tenant is the zero ID for tenant.Anonymous. Tenants share the cores by weight.
	Tenant tenant.ID
	// Shape is equal for queries that differ only in label values and numbers.
	// The shapes of a tenant share its cores equally.
	Shape uint64
	// IsReserved marks pane closes, corrections and rules, which never wait in the
	// Queue and are never refused.
	IsReserved bool
	// IsAdvance marks the reserved work that the publication of an epoch waits for. It runs before other reserved work.
	IsAdvance bool
}

// GetTenant returns a valid ID.
func (o Origin) GetTenant() tenant.ID { return cmp.Or(o.Tenant, tenant.Anonymous) }

// Encode appends o to a message.
func (o Origin) Encode(encoder *wire.Encoder) {
	o.GetTenant().Encode(encoder)
	encoder.Uvarint(o.Shape)
	encoder.Bool(o.IsReserved)
	encoder.Bool(o.IsAdvance)
}

// DecodeOrigin reads the result of Origin.Encode.
func DecodeOrigin(decoder *wire.Decoder) Origin {
	origin := Origin{Tenant: tenant.Decode(decoder), Shape: decoder.Uvarint(), IsReserved: decoder.Bool(), IsAdvance: decoder.Bool()}
	if origin.Tenant == tenant.Anonymous {
		origin.Tenant = tenant.ID{}
	}
	return origin
}

type (
	originKey struct{}
	startKey  struct{}
	meterKey  struct{}
)

// WithOrigin returns a context whose jobs have that origin.
func WithOrigin(ctx context.Context, origin Origin) context.Context {
	return context.WithValue(ctx, originKey{}, origin)
}

// GetOrigin returns the Origin of ctx, or the zero value.
func GetOrigin(ctx context.Context) Origin {
	origin, _ := ctx.Value(originKey{}).(Origin)
	return origin
}

// MaxAge bounds the age of a query, and so how far it can overtake others. Clients seldom wait longer.
const MaxAge = 30 * time.Second

// WithAge returns a context whose query has been running for age. A query may need several scans in sequence.
// Each is ordered by the start of the query, so that it does not wait for the whole backlog again.
// The age is sent to other nodes, which needs topology.ClusterVersion5.
func WithAge(ctx context.Context, age time.Duration) context.Context {
	return context.WithValue(ctx, startKey{}, time.Now().Add(-min(max(age, 0), MaxAge)))
}

// GetAge returns the present age of the query of ctx, or false if it has none.
func GetAge(ctx context.Context) (age time.Duration, found bool) {
	start, found := ctx.Value(startKey{}).(time.Time)
	if !found {
		return 0, false
	}
	return min(time.Since(start), MaxAge), true
}

// EncodeAge appends version and the age of ctx, if it has one.
func EncodeAge(ctx context.Context, encoder *wire.Encoder, version byte) {
	if age, found := GetAge(ctx); found {
		encoder.Byte(version)
		encoder.Varint(int64(age))
	}
}

// DecodeAge returns ctx with the age of EncodeAge, if the next byte is version.
func DecodeAge(ctx context.Context, decoder *wire.Decoder, version byte) context.Context {
	if rest := decoder.Rest(); len(rest) == 0 || rest[0] != version {
		return ctx
	}
	decoder.Byte()
	return WithAge(ctx, time.Duration(decoder.Varint()))
}

// Meter adds up the work of one request. It is safe for concurrent use.
type Meter struct {
	mutex  sync.Mutex
	counts Counts
}

// WithMeter returns a context whose work is added to meter.
func WithMeter(ctx context.Context, meter *Meter) context.Context {
	return context.WithValue(ctx, meterKey{}, meter)
}

// Record adds counts to the Meter of ctx, if it has one.
func Record(ctx context.Context, counts Counts) {
	if meter, found := ctx.Value(meterKey{}).(*Meter); found {
		meter.mutex.Lock()
		defer meter.mutex.Unlock()
		meter.counts.Add(counts)
	}
}

// GetRecorded returns the work in the Meter of ctx.
func GetRecorded(ctx context.Context) Counts {
	if meter, found := ctx.Value(meterKey{}).(*Meter); found {
		return meter.GetCounts()
	}
	return Counts{}
}

// GetCounts returns the work that has been recorded.
func (m *Meter) GetCounts() Counts {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.counts
}
