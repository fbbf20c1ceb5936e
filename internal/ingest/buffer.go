package ingest

import (
	"sync"
	"sync/atomic"

	"panedb/internal/ingest/snappyblock"
)

// bufferPool holds the memory of batch.Buffer apart from the requests. A
// decompressed body is about ten times its request, and most requests need it
// only while they are decoded, so a few buffers serve all and stay in the CPU cache.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// acquireBuffer gives the batch an empty buffer.
func (r *request) acquireBuffer() {
	r.pooledBuffer = bufferPool.Get().(*[]byte)
	r.batch.Buffer = (*r.pooledBuffer)[:0]
}

func (r *request) releaseBuffer() {
	if r.pooledBuffer != nil && cap(r.batch.Buffer) <= maxPooledBytes {
		*r.pooledBuffer = r.batch.Buffer
		bufferPool.Put(r.pooledBuffer)
	}
	r.pooledBuffer, r.batch.Buffer, r.isEvictable = nil, nil, false
}

// allowEviction enables evictBuffer for a decoded remote write 1.0 request if
// restoreBuffer can reproduce its buffer: it is still the decompressed body, of bodySize
// bytes, and no metadata refers to it.
func (r *request) allowEviction(bodySize int) {
	r.isEvictable = r.isRestorable && !r.batch.HasSenders && len(r.batch.Buffer) == bodySize && bodySize <= maxSegmentBytes && len(r.batch.Metadata) == 0
}

// Under churn most requests need some keys, and would be decompressed twice. So each one that does lets
// keptPerDemand later ones keep their buffers, up to maxKeptCount. The requests of a round ask together.
const keptPerDemand, maxKeptCount = 4, 1024

// keyDemand counts the next requests that keep their buffers. The zero value is ready for use.
type keyDemand struct{ keptCount atomic.Int64 }

func (d *keyDemand) recordDemand() {
	if d.keptCount.Load() < maxKeptCount {
		d.keptCount.Add(keptPerDemand)
	}
}

// admitBuffer reports whether a request keeps its buffer.
func (d *keyDemand) admitBuffer() bool { return d.keptCount.Load() > 0 && d.keptCount.Add(-1) >= 0 }

// evictBuffer releases the buffer before the request waits, unless a key refers to it or
// is likely to. Its memory stays reserved.
func (r *request) evictBuffer() {
	if r.isEvictable && !r.service.keyDemand.admitBuffer() {
		r.evictedBytes = len(r.batch.Buffer)
		r.releaseBuffer()
	}
}

// restoreBuffer undoes evictBuffer, for the key of a new or refused series. The
// body has been decompressed once, so that cannot fail.
func (r *request) restoreBuffer() {
	if r.isEvictable || r.pooledBuffer == nil {
		r.service.keyDemand.recordDemand()
	}
	if r.isEvictable = false; r.pooledBuffer != nil {
		return
	}
	r.acquireBuffer()
	if r.encoding == encodingSnappy {
		r.batch.Buffer, _ = snappyblock.Decode(r.batch.Buffer, r.body)
	} else {
		r.batch.Buffer, _ = r.service.zstdDecoders.decodeSized(r.body, r.batch.Buffer, r.evictedBytes)
	}
}
