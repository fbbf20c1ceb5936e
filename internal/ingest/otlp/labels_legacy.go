package otlp

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"panedb/internal/ingest/batch"
)

// Release 7a90b46 adds no label for a scope or a temporality. Of the streams that then collide, a Registry
// gives the first the series, and the others scopeNameLabel and streamHashLabel. Its nodes share that
// registry with this code, so no hash or decision here may change.

const streamHashLabel = "otel_stream_hash"

// legacyInstrument holds the hashes of an instrument.
type legacyInstrument struct {
	jobHash uint64
	// sourceHash identifies the resource with its replica labels, and familyHash the translated name in a resource.
	sourceHash, familyHash uint64
	// nameKeys identify the names of the series in their job.
	nameKeys []uint64
	// isNewerVersion is set by registerVersions.
	isNewerVersion bool
}

// legacyStream is a point whose labels are being decided.
type legacyStream struct {
	*point
	*legacyInstrument
	// seriesHash identifies the translated labels, and streamHash the OTLP stream.
	seriesHash, streamHash uint64
	// ownership needs the addition of one of nameKeys to its key.
	ownership Ownership
}

// legacyRequest is the points of a request that need the labels of release 7a90b46.
type legacyRequest struct {
	*Request
	registry Registry
	streams  []legacyStream
}

// assignLegacyLabels completes the legacyPoint of each of points, which are in the order of the request.
func (r *Request) assignLegacyLabels(ctx context.Context, registry Registry, points []*point) error {
	legacy := legacyRequest{r, registry, make([]legacyStream, len(points))}
	if err := legacy.registerJobs(ctx, points); err != nil {
		return err
	}
	var hashes *legacyInstrument
	for index, p := range points {
		if index == 0 || p.instrument != points[index-1].instrument {
			hashes = newLegacyInstrument(p.metric, p.legacy.resource)
		}
		legacy.streams[index] = r.newLegacyStream(p, hashes)
	}
	if err := legacy.registerStreams(ctx); err != nil {
		return err
	}
	if err := legacy.registerVersions(ctx); err != nil {
		return err
	}
	legacy.separateStreams()
	legacy.streams = slices.DeleteFunc(legacy.streams, func(s legacyStream) bool { return !s.isDelta || s.legacy.isEnded })
	if err := legacy.registerShortDeltas(ctx); err != nil {
		return err
	}
	legacy.refuseCollidingDeltas()
	return nil
}

func newLegacyInstrument(metric pmetric.Metric, owner *resource) *legacyInstrument {
	// The translator refuses the points of a metric that has no name.
	family, _ := (&otlptranslator.MetricNamer{WithMetricSuffixes: true}).Build(prometheusremotewrite.TranslatorMetricFromOtelMetric(metric))
	names := []string{family}
	if metric.Type() == pmetric.MetricTypeHistogram || metric.Type() == pmetric.MetricTypeSummary {
		names = []string{family + "_count", family + "_sum"}
	}
	hashes := &legacyInstrument{jobHash: hashTexts(0, owner.job), familyHash: hashTexts(0, owner.job, owner.instance, owner.hash, names[0])}
	for _, name := range names {
		hashes.nameKeys = append(hashes.nameKeys, hashTexts(0, owner.job, name))
	}
	for _, label := range owner.labels {
		hashes.sourceHash += hashTexts(0, label.Name, label.Value)
	}
	return hashes
}

func (r *Request) newLegacyStream(p *point, hashes *legacyInstrument) legacyStream {
	attributes := p.data.Attributes()
	if p.legacy.isEnded {
		attributes = pcommon.NewMap()
		p.data.Attributes().CopyTo(attributes)
	}
	p.exportLegacyAttributes(attributes)
	p.legacy.attributeHash = r.hashPointAttributes(attributes).all
	s := legacyStream{
		point: p, legacyInstrument: hashes, ownership: Ownership{Job: hashes.jobHash, Owner: p.hash},
		seriesHash: hashes.familyHash, streamHash: hashTexts(p.hash, p.scope.Version(), strconv.FormatBool(p.isDelta)),
	}
	for attribute, value := range attributes.All() {
		name, text, isString := r.translateName(attribute), value.AsString(), value.Type() == pcommon.ValueTypeStr
		if name.isReplica || text == "" {
			continue
		}
		s.seriesHash += hashTexts(0, name.label, text)
		s.streamHash += hashTexts(uint64(value.Type()), attribute, text)
		s.ownership.Key += hashTexts(0, name.label, strconv.FormatBool(!isString || mayBeLiteral(text)))
		s.ownership.Owner += hashTexts(0, attribute, strconv.FormatBool(isString))
	}
	return s
}

// mayBeLiteral is false if text, which is not empty, is no number, boolean, array or map.
func mayBeLiteral(text string) bool {
	return strings.IndexByte("-0123456789[{", text[0]) >= 0 || text == "true" || text == "false"
}

// exportLegacyAttributes renames those that the translator would replace by another value. It is idempotent.
func (p *point) exportLegacyAttributes(attributes pcommon.Map) {
	exportAttributes(attributes, func(name string, value pcommon.Value) bool {
		var resourceValue string
		switch owner := p.legacy.resource; name {
		case model.JobLabel:
			resourceValue = owner.job
		case model.InstanceLabel:
			resourceValue = owner.instance
		case resourceHashLabel, resourceHashAttribute:
			resourceValue = owner.hash
		}
		return p.isGeneratedLabel(name) || resourceValue != "" && resourceValue != value.AsString()
	})
}

// setLegacyLabels is setLabels for the labels of release 7a90b46.
func (t *translation) setLegacyLabels(p *point) {
	t.setLabelSource(labelSource{resource: p.legacy.resource})
	p.exportLegacyAttributes(p.data.Attributes())
	if p.legacy.streamHash != "" {
		p.data.Attributes().PutStr(scopeNameLabel, p.scope.Name())
		p.data.Attributes().PutStr(streamHashLabel, p.legacy.streamHash)
	}
}

func (s *legacyStream) addStreamLabels(hash uint64) {
	s.legacy.streamHash = strconv.FormatUint(hash, 16)
	s.seriesHash += hash
}

// getRank orders the streams of one series.
func (s *legacyStream) getRank() uint64 {
	if s.isNewerVersion {
		return 1<<63 | s.streamHash>>1
	}
	return s.streamHash >> 1
}

// separateStreams handles the streams of one owner that exist side by side, in one export or in one
// millisecond, such as those of two versions of a scope. The oldest version, or else the lowest hash, keeps
// the series, and the others get labels.
func (r legacyRequest) separateStreams() {
	type occurrence struct {
		seriesHash uint64
		export     *resource
		timestamp  int64
	}
	listOccurrences := func(s *legacyStream) [2]occurrence {
		return [2]occurrence{{seriesHash: s.seriesHash, export: s.resource}, {seriesHash: s.seriesHash, timestamp: s.timestamp}}
	}
	owners := make(map[occurrence]uint64, 2*len(r.streams))
	for index := range r.streams {
		s := &r.streams[index]
		for _, key := range listOccurrences(s) {
			if owner, isKnown := owners[key]; !isKnown || s.getRank() < owner {
				owners[key] = s.getRank()
			}
		}
	}
	for index := range r.streams {
		s := &r.streams[index]
		if keys := listOccurrences(s); min(owners[keys[0]], owners[keys[1]]) != s.getRank() {
			s.addStreamLabels(s.streamHash)
		}
	}
}

// refuseCollidingDeltas refuses each of r.streams, which are deltas, that has the series, attributes and millisecond
// of another interval. A partition at cluster version 2 could take an equal value for a resend.
func (r legacyRequest) refuseCollidingDeltas() {
	type sampleKey struct {
		seriesHash uint64
		timestamp  int64
	}
	type interval struct {
		streamHash uint64
		start, end pcommon.Timestamp
	}
	intervals := map[sampleKey]interval{}
	for _, s := range r.streams {
		if s.legacy.isRefused || s.data.StartTimestamp() == s.end {
			continue
		}
		key, own := sampleKey{s.seriesHash + s.legacy.attributeHash, s.timestamp}, interval{s.streamHash, s.data.StartTimestamp(), s.end}
		if first, isTaken := intervals[key]; isTaken && first != own {
			s.legacy.isRefused = true
			r.refusePoints(batch.Conflict, 1, "two deltas of one series of metric %.128q end at %s", s.metric.Name(), batch.FormatTime(s.timestamp))
		} else {
			intervals[key] = own
		}
	}
}
