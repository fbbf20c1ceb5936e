package otlp

import (
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"github.com/zeebo/xxh3"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"panedb/internal/ingest/batch"
)

// The labels of a stream whose series another stream has.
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

// hashScope omits the version, so that an upgraded library continues its series.
func hashScope(scope pcommon.InstrumentationScope) uint64 {
	hash := hashTexts(0, scope.Name())
	for name, value := range scope.Attributes().All() {
		hash += hashAttribute(name, value)
	}
	return hash
}

// listNameSuffixes omits the series that have the generated label quantile or le.
func listNameSuffixes(metricType pmetric.MetricType) []string {
	if metricType == pmetric.MetricTypeHistogram || metricType == pmetric.MetricTypeSummary {
		return []string{"_count", "_sum"}
	}
	return []string{""}
}

func (i *instrument) computeHashes() {
	// The translator refuses the points of a metric that has no name.
	family, _ := metricNamer.Build(prometheusremotewrite.TranslatorMetricFromOtelMetric(i.metric))
	suffixes := listNameSuffixes(i.metric.Type())
	i.familyHash = hashTexts(i.resource.hash, family+suffixes[0])
	for _, suffix := range suffixes {
		i.nameKeys = append(i.nameKeys, hashTexts(0, i.resource.identity[model.JobLabel], family+suffix))
	}
	i.hash = hashTexts(i.scopeHash, i.metric.Name(), i.metric.Unit(), i.metric.Type().String())
}

// computeHashes ignores the order of the attributes. Only attributeHash has those that are empty.
func (p *point) computeHashes() {
	p.seriesHash, p.streamHash = p.familyHash, hashTexts(p.hash, p.scope.Version(), strconv.FormatBool(p.isDelta))
	p.ownership = Ownership{Job: p.resource.jobHash, Owner: p.hash}
	for name, value := range p.data.Attributes().All() {
		label, text := getLabelName(name), value.AsString()
		if p.resource.request.output.IsReplicaLabel([]byte(label)) {
			continue
		}
		hash := hashTexts(uint64(value.Type()), name, text)
		if p.attributeHash += hash; text == "" {
			continue
		}
		// A point without the attribute can get the same label from the resource. DeltaRow.Identity tells two such deltas apart.
		p.seriesHash += hashTexts(0, label, text)
		p.streamHash += hash
		p.ownership.Key += hashTexts(0, label, strconv.FormatBool(value.Type() != pcommon.ValueTypeStr || mayBeLiteral(text)))
		p.ownership.Owner += hashTexts(0, name, strconv.FormatBool(value.Type() == pcommon.ValueTypeStr))
	}
}

// mayBeLiteral is false if text, which is not empty, is no number, boolean, array or map.
func mayBeLiteral(text string) bool {
	return strings.IndexByte("-0123456789[{", text[0]) >= 0 || text == "true" || text == "false"
}

func (p *point) addStreamLabels(hash uint64) {
	p.data.Attributes().PutStr(scopeNameLabel, p.scope.Name())
	p.data.Attributes().PutStr(streamHashLabel, strconv.FormatUint(hash, 16))
	p.seriesHash += hash
}

// getRank orders the streams of one series.
func (p *point) getRank() uint64 {
	if p.isNewerVersion {
		return 1<<63 | p.streamHash>>1
	}
	return p.streamHash >> 1
}

// separateStreams handles the streams of one owner that exist side by side, in one export or in one
// millisecond, such as those of two versions of a scope. The oldest version, or else the lowest hash, keeps
// the series, and the others get labels.
// A stream that succeeds another continues its series.
func (r *Request) separateStreams() {
	type occurrence struct {
		seriesHash uint64
		export     *resource
		timestamp  int64
	}
	listOccurrences := func(p *point) [2]occurrence {
		return [2]occurrence{{seriesHash: p.seriesHash, export: p.resource}, {seriesHash: p.seriesHash, timestamp: p.getTimestamp()}}
	}
	owners := make(map[occurrence]uint64, 2*len(r.points))
	for index := range r.points {
		p := &r.points[index]
		for _, key := range listOccurrences(p) {
			if owner, isKnown := owners[key]; !isKnown || p.getRank() < owner {
				owners[key] = p.getRank()
			}
		}
	}
	for index := range r.points {
		p := &r.points[index]
		if keys := listOccurrences(p); min(owners[keys[0]], owners[keys[1]]) != p.getRank() {
			p.addStreamLabels(p.streamHash)
		}
	}
}

// refuseCollidingDeltas removes each delta that has the series and millisecond of another
// interval. The partition would take an equal value for a resend, but
// it tells an empty interval from any other, and deltas whose attributes differ.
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
		if !p.isDelta || p.data.StartTimestamp() == p.end {
			return false
		}
		key, own := sampleKey{p.seriesHash + p.attributeHash, p.getTimestamp()}, interval{p.streamHash, p.data.StartTimestamp(), p.data.Timestamp()}
		if first, isTaken := intervals[key]; isTaken && first != own {
			r.refusePoints(batch.Conflict, 1, "two deltas of one series of metric %.128q end at %s", p.metric.Name(), batch.FormatTime(key.timestamp))
			return true
		}
		intervals[key] = own
		return false
	})
}
