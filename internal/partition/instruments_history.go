package partition

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// A restore can bring samples of any age, so the instrument of a sample must stay known after its ownership has expired.
// Series that differ only in values that no fingerprint covers have one shape, and nearly always one instrument. So an expired
// ownership is merged into those of its shape. It stays with its series only if the shape has another instrument at that time.

// maxPastOwnerships bounds the ownerships of shapes, and separately the expired ones of series. Further ones are forgotten.
const maxPastOwnerships = 64 << 10

// instrumentHistory holds ownerships by shape. No two of a shape collide. It is empty before topology.ClusterVersion5.
type instrumentHistory struct {
	byShape map[uint64][]ownership
	count   int
}

// hashShape must not change: replicated state depends on it. It covers the label values on which otlp.PointRows.Fingerprint depends.
func hashShape(series []labels.Label) (shape uint64) {
	for _, label := range series {
		shape = xxh3.HashStringSeed(label.Name, shape)
		if label.Name == model.MetricNameLabel || label.Name == tenant.Label || label.Name == "otel_scope_name" || strings.Contains(label.Value, ";") {
			shape = xxh3.HashStringSeed(label.Value, shape)
		}
	}
	return shape
}

// addOwnership reports false, and changes nothing, if added collides with one of shape.
func (h *instrumentHistory) addOwnership(shape uint64, added ownership) bool {
	spans := h.byShape[shape]
	if slices.ContainsFunc(spans, added.collidesWith) {
		return false
	}
	for index, span := range spans {
		merged := ownership{span.fingerprint, min(span.minTime, added.minTime), max(span.maxTime, added.maxTime)}
		if span.fingerprint == added.fingerprint && !slices.ContainsFunc(spans, merged.collidesWith) {
			spans[index] = merged
			return true
		}
	}
	if h.byShape == nil {
		h.byShape = map[uint64][]ownership{}
	}
	if h.count < maxPastOwnerships {
		h.byShape[shape], h.count = append(spans, added), h.count+1
	}
	return true
}

func (h *instrumentHistory) removeBefore(cutoff int64) {
	for shape, spans := range h.byShape {
		kept := slices.DeleteFunc(spans, func(span ownership) bool { return span.maxTime < cutoff })
		if h.byShape[shape], h.count = kept, h.count-len(spans)+len(kept); len(kept) == 0 {
			delete(h.byShape, shape)
		}
	}
}

func (h *instrumentHistory) isEmpty() bool { return h.count == 0 }

// encode appends: count (shape:8 ownerships)*, by shape.
func (h *instrumentHistory) encode(encoder *wire.Encoder) {
	wire.EncodeList(encoder, slices.Sorted(maps.Keys(h.byShape)), func(encoder *wire.Encoder, shape uint64) {
		encoder.Uint64(shape)
		encodeOwnerships(encoder, h.byShape[shape])
	})
}

func (h *instrumentHistory) decode(decoder *wire.Decoder) {
	h.byShape = map[uint64][]ownership{}
	for range decoder.Count() {
		shape, spans := decoder.Uint64(), decodeOwnerships(decoder)
		h.byShape[shape], h.count = spans, h.count+len(spans)
	}
}

// expireOwnerships follows a barrier that has moved the watermark from previousWatermark.
func (r *Replica) expireOwnerships(previousWatermark int64, applied barrier) {
	t, watermark := &r.instruments, applied.request.Watermark
	if watermark/topology.LookbackDelta == previousWatermark/topology.LookbackDelta {
		return
	}
	r.senderStreams.expireOwnerships(watermark - applied.request.Lateness)
	keptCount := 0
	t.history.removeBefore(applied.retentionCutoff)
	t.expireOwnerships(watermark-applied.request.Lateness, func(id store.SeriesID, span ownership) (isKept bool) {
		if applied.clusterVersion < topology.ClusterVersion5 || span.maxTime < applied.retentionCutoff {
			return false
		}
		// A running restore may still send the samples that the span refuses.
		shape, isKnown := r.store.HashLabels(id, hashShape)
		if isKept = isKnown && (len(t.restored[id]) > 0 || !t.history.addOwnership(shape, span)); isKept {
			keptCount++
		}
		return isKept && keptCount <= maxPastOwnerships
	})
}

// addPastOwnerships gives the stored samples of a series in [minTime, maxTime] the ownerships of its shape, unless table has others for them.
func (r *Replica) addPastOwnerships(table *instrumentTable, id store.SeriesID, shape uint64, minTime, maxTime int64) {
	for _, past := range r.instruments.history.byShape[shape] {
		if first, last := max(past.minTime, minTime), min(past.maxTime, maxTime); first <= last {
			for _, timestamp := range r.store.ListTimestamps(id, first, last) {
				table.admitSample(id, past.fingerprint, timestamp)
			}
		}
	}
}

// listAllOwnerships returns those of a series, the expired ones included. It scans the series, and so is not for a replica that serves.
func (r *Replica) listAllOwnerships(id store.SeriesID) []ownership {
	if r.instruments.history.isEmpty() {
		return r.instruments.getOwnerships(id)
	}
	var all instrumentTable
	if spans := r.instruments.getOwnerships(id); len(spans) > 0 {
		all.setOwnerships(id, slices.Clone(spans))
	}
	if shape, isKnown := r.store.HashLabels(id, hashShape); isKnown {
		r.addPastOwnerships(&all, id, shape, math.MinInt64, math.MaxInt64)
	}
	return all.getOwnerships(id)
}

// restoreAllOwnerships is instrumentTable.restoreOwnerships for a result of listAllOwnerships.
func (r *Replica) restoreAllOwnerships(id store.SeriesID, spans []ownership) {
	t, oldestTime := &r.instruments, r.GetOldestAcceptedTime()
	isDeleted := func(span ownership) bool {
		return span.hasExpired(oldestTime) && !r.store.HasSample(id, span.minTime, span.maxTime)
	}
	if own := t.getOwnerships(id); slices.ContainsFunc(own, isDeleted) {
		t.setOwnerships(id, slices.DeleteFunc(slices.Clone(own), isDeleted))
	}
	shape, _ := r.store.HashLabels(id, hashShape) // The command has created the series.
	for _, span := range spans {
		if slices.ContainsFunc(t.history.byShape[shape], span.collidesWith) {
			r.addPastOwnerships(t, id, shape, span.minTime-topology.LookbackDelta, span.maxTime+topology.LookbackDelta)
		}
	}
	t.restoreOwnerships(id, slices.DeleteFunc(spans, func(span ownership) bool {
		return !t.hasCollision(id, span) && t.history.addOwnership(shape, span)
	}))
}
