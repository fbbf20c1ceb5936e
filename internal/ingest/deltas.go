package ingest

import (
	"bytes"
	"context"
	"iter"
	"strings"

	"github.com/prometheus/common/model"

	"panedb/internal/ingest/otlp"
	"panedb/internal/serieskey"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// A metric name is in the cluster's topology.DeltaNames before it has a series of deltas, whatever writes that.

// appendUnindexedName appends the names that the cluster lacks for key: that of a series of deltas,
// or those of a marker with topology.DeltaPointLabel and of its point, or those of one with topology.SketchPointLabel.
func (s *Service) appendUnindexedName(names []string, key []byte) []string {
	getValue := func(label string) string { return wire.BorrowString(serieskey.FindValue(key, label)) }
	var required [2]string
	switch isMarker := bytes.HasPrefix(key, encodedPointMarkerName); {
	case s.config.Documents == nil:
		return names
	case hasDeltaLabel(key) || isMarker && getValue(topology.DeltaPointLabel) != "":
		required = [...]string{getValue(model.MetricNameLabel), getValue(topology.DeltaPointLabel)}
	case isMarker && getValue(topology.SketchPointLabel) != "":
		required = [...]string{topology.SketchPointLabel, topology.GetSketchKey(getValue(topology.SketchPointLabel))}
	default:
		return names
	}
	indexed, _ := s.config.Documents.GetDocument(topology.DeltaNamesDocument)
	for _, name := range required {
		if name != "" && !topology.DeltaNames(indexed).MayContain(name) && (len(names) == 0 || names[len(names)-1] != name) {
			names = append(names, strings.Clone(name))
		}
	}
	return names
}

var (
	encodedDeltaLabel      = serieskey.AppendLabel(nil, topology.TemporalityLabel, topology.DeltaTemporality)
	encodedPointMarkerName = serieskey.AppendLabel(nil, model.MetricNameLabel, topology.PointMarkerMetric)
)

// deltaLabelSuffix starts with a byte that is rare in keys. Every label has the first byte of encodedDeltaLabel twice.
var deltaLabelSuffix = encodedDeltaLabel[bytes.IndexByte(encodedDeltaLabel, 'y'):]

func hasDeltaLabel(key []byte) bool {
	return bytes.Contains(key, deltaLabelSuffix) && bytes.Contains(key, encodedDeltaLabel)
}

// listUnindexedNames examines the keys that the replyNewSeries of share asks for.
func (r *request) listUnindexedNames(share *share) (names []string) {
	r.keyMutex.Lock()
	defer r.keyMutex.Unlock()
	isExamined := make([]bool, len(share.rowIndexes))
	for _, index := range share.reply.indexes {
		if earlier := share.samples.FindEarlierSample(index); earlier < 0 || !isExamined[earlier] {
			names = r.service.appendUnindexedName(names, r.getKey(share, index))
		}
		isExamined[index] = true
	}
	return names
}

// indexNewSeries follows an attempt, in which supplyKeys has withheld the keys of unindexed names.
func (r *request) indexNewSeries(ctx context.Context, shares []*share) {
	var names []string
	for _, share := range shares {
		if share.reply.kind == replyNewSeries {
			names = append(names, r.listUnindexedNames(share)...)
		}
	}
	if err := r.service.indexDeltaNames(ctx, names); err != nil {
		for _, share := range shares {
			if share.reply.kind == replyNewSeries {
				share.reply = shareReply{err: err, leaderHint: share.route.target}
			}
		}
	}
}

// indexDeltaPoints also covers existing series, whose names a forced recovery can lose.
func (r *request) indexDeltaPoints(ctx context.Context, points []otlp.PointRows) error {
	var names []string
	for index := range iterateDeltaRows(points, false) {
		names = r.service.appendUnindexedName(names, r.batch.GetKey(&r.batch.Rows[index]))
	}
	return r.service.indexDeltaNames(ctx, names)
}

func (s *Service) indexDeltaNames(ctx context.Context, names []string) error {
	if len(names) == 0 {
		return nil
	}
	addNames := func(previous []byte) []byte { return topology.DeltaNames(previous).WithNames(names...) }
	if err := s.updateDocument(ctx, topology.DeltaNamesDocument, addNames); err != nil {
		return ErrUnavailable.Errorf("the cluster has not recorded that metric %.128q has deltas; sending them again is safe: %v", names[0], err)
	}
	return nil
}

// iterateDeltaRows yields the row indexes of the deltas whose IsLegacy equals isLegacy.
func iterateDeltaRows(points []otlp.PointRows, isLegacy bool) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, point := range points {
			for index := point.Start; point.IsDelta && point.IsLegacy == isLegacy && index < point.End; index++ {
				if !yield(index) {
					return
				}
			}
		}
	}
}
