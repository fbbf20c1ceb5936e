package otlp

import (
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"

	"panedb/internal/ingest/batch"
)

// The labels of a stream whose series another stream of the request has.
const (
	scopeNameLabel  = "otel_scope_name"
	streamHashLabel = "otel_stream_hash"
)

// hashTexts and its callers must not change: stored series depend on their results.
func hashTexts(hash uint64, texts ...string) uint64 {
	for _, text := range texts {
		hash = xxh3.HashStringSeed(text, hash)
	}
	return hash
}

func hashAttribute(name string, value pcommon.Value) uint64 {
	return xxh3.HashStringSeed(value.AsString(), xxh3.HashString(name))
}

func hashScope(scope pcommon.InstrumentationScope) uint64 {
	hash := hashTexts(0, scope.Name(), scope.Version())
	for name, value := range scope.Attributes().All() {
		hash += hashAttribute(name, value)
	}
	return hash
}

func (i *instrument) computeHashes() {
	// The translator refuses the points of a metric that has no name.
	family, _ := metricNamer.Build(prometheusremotewrite.TranslatorMetricFromOtelMetric(i.metric))
	i.familyHash = hashTexts(i.resource.hash, family, i.metric.Type().String())
	i.hash = hashTexts(i.scopeHash, i.metric.Name(), i.metric.Unit(), strconv.FormatBool(i.isDelta))
}

// computeHashes ignores the order of the attributes, and those that are empty.
func (p *point) computeHashes() {
	p.seriesHash, p.streamHash = p.familyHash, p.hash
	for name, value := range p.data.Attributes().All() {
		if text := value.AsString(); text != "" {
			label := getLabelName(name)
			p.seriesHash += hashTexts(0, label, text)
			if !p.resource.request.output.IsReplicaLabel([]byte(label)) {
				p.streamHash += hashTexts(uint64(value.Type()), name, text)
			}
		}
	}
}

// separateStreams handles streams that differ only in what the translation drops, such as their
// scope. The one with the lowest hash keeps the series, so a stream is never counted under two
// label sets at once; the others get labels. A series with one stream stays as it is.
func (r *Request) separateStreams() {
	owners := make(map[uint64]uint64, len(r.points))
	for index := range r.points {
		p := &r.points[index]
		if owner, isKnown := owners[p.seriesHash]; !isKnown || p.streamHash < owner {
			owners[p.seriesHash] = p.streamHash
		}
	}
	for index := range r.points {
		if p := &r.points[index]; owners[p.seriesHash] != p.streamHash {
			p.data.Attributes().PutStr(scopeNameLabel, p.scope.Name())
			p.data.Attributes().PutStr(streamHashLabel, strconv.FormatUint(p.streamHash, 16))
			p.seriesHash += p.streamHash
		}
	}
}

// refuseCollidingDeltas removes each delta that has the series and millisecond of another
// interval. The partition would take an equal value for a resend.
func (r *Request) refuseCollidingDeltas() {
	type sampleKey struct {
		seriesHash uint64
		timestamp  int64
	}
	type interval struct {
		streamHash uint64
		start, end pcommon.Timestamp
	}
	intervals := map[sampleKey]interval{}
	r.points = slices.DeleteFunc(r.points, func(p point) bool {
		if !p.isDelta {
			return false
		}
		key, own := sampleKey{p.seriesHash, p.getTimestamp()}, interval{p.streamHash, p.data.StartTimestamp(), p.data.Timestamp()}
		if first, isTaken := intervals[key]; isTaken && first != own {
			r.refusePoints(batch.Conflict, 1, "two deltas of one series of metric %.128q end at %s", p.metric.Name(), batch.FormatTime(key.timestamp))
			return true
		}
		intervals[key] = own
		return false
	})
}
