package otlp

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"
	"go.opentelemetry.io/collector/pdata/pcommon"

	"panedb/internal/ingest/batch"
	"panedb/internal/serieskey"
	"panedb/internal/topology"
)

// legacyPointBytes is the memory charged for a legacyStream and its entries in tables.
const legacyPointBytes = 256

// legacyPoint is what the labels of release 7a90b46 need, apart from the point itself.
type legacyPoint struct {
	resource      *resource
	attributeHash uint64
	// streamHash is the value of streamHashLabel, or empty.
	streamHash string
	// isEnded is set for a point after the switch, which only ends the series with those labels.
	isEnded bool
	// isRefused is set once the point is counted as rejected.
	isRefused bool
}

// GetNewestTimestamp returns math.MinInt64 for a request without points.
func (r *Request) GetNewestTimestamp() int64 {
	newest := int64(math.MinInt64)
	for index := range r.points {
		newest = max(newest, r.points[index].timestamp)
	}
	return newest
}

// ApplyLabelSwitch precedes Translate in an upgraded cluster. A point before switchTime keeps the labels of release
// 7a90b46, whenever it is sent. A point in the lookback after it adds a stale marker to the series with those
// labels, at its own time. So no instant has both series of a stream, or neither.
func (r *Request) ApplyLabelSwitch(ctx context.Context, switchTime int64, registry Registry) error {
	needsLegacyLabels := func(p point) bool { return p.timestamp-topology.LookbackDelta < switchTime }
	if slices.ContainsFunc(r.points, needsLegacyLabels) {
		if err := r.unmarshalPlainMetrics(); err != nil {
			return err
		}
	}
	var points []*point
	for index := range r.points {
		if p := &r.points[index]; needsLegacyLabels(*p) {
			p.legacy, points = &legacyPoint{isEnded: p.timestamp >= switchTime}, append(points, p)
			if p.legacy.isEnded {
				p.sizeBytes, p.sampleCount = 2*p.sizeBytes, 2*p.sampleCount
			}
		}
	}
	if len(points) == 0 || !r.output.Charge(len(points)*legacyPointBytes) {
		return r.output.Err()
	}
	err := r.assignLegacyLabels(ctx, registry, points)
	r.points = slices.DeleteFunc(r.points, func(p point) bool { return p.legacy != nil && p.legacy.isRefused })
	return err
}

// unmarshalPlainMetrics replaces the plain points by those of pdata.
func (r *Request) unmarshalPlainMetrics() error {
	previous, dropped := r.points, r.output.Dropped
	defer func() { r.output.Dropped = dropped }()
	r.points = make([]point, 0, len(previous))
	for index, p := range previous {
		if p.plain == nil {
			r.points = append(r.points, p)
		} else if index > 0 && previous[index-1].instrument == p.instrument {
			continue
		} else if err := r.addEncodedMetric(p.resource, p.scope, p.plain.message); err != nil {
			return cmp.Or(r.output.Err(), newMalformedError(Protobuf, err))
		}
	}
	return nil
}

func (t *translation) translateLegacyPoint(ctx context.Context, p *point) {
	if !p.legacy.isEnded {
		t.setLegacyLabels(p)
		t.addPointRows(ctx, p, PointRows{IsLegacy: true, IsDelta: p.isDelta, Delta: p.describeDelta(p.legacy.attributeHash)})
		return
	}
	original := pcommon.NewMap()
	p.data.Attributes().CopyTo(original)
	if !t.translatePoint(ctx, p) {
		return
	}
	original.MoveTo(p.data.Attributes())
	t.setLegacyLabels(p)
	start := len(t.output.Rows)
	if t.addSamples(ctx, p) == nil {
		t.addTargetInfo(ctx, p)
	}
	t.output.Rows, t.staleMarkers = t.output.Rows[:start], append(t.staleMarkers, t.output.Rows[start:]...)
}

// appendStaleMarkers moves the markers of the part to the end of the batch, and returns the index of the first.
func (t *translation) appendStaleMarkers() (firstMarker int) {
	firstMarker = len(t.output.Rows)
	t.output.Rows, t.staleMarkers = append(t.output.Rows, t.staleMarkers...), t.staleMarkers[:0]
	return firstMarker
}

// finishStaleMarkers follows the last change of labels, and drops the markers of series that continue. The others lose
// their sender: the marker of one replica would leave its series to the other for an interval.
func (t *translation) finishStaleMarkers(firstMarker int) {
	rows := t.output.Rows
	if firstMarker == len(rows) {
		return
	}
	isContinued := make(map[serieskey.Hash]bool, firstMarker)
	for index := range firstMarker {
		isContinued[rows[index].Hash] = true
	}
	markers := slices.DeleteFunc(rows[firstMarker:], func(row batch.Row) bool { return isContinued[row.Hash] })
	for index := range markers {
		markers[index].Sender = 0
		markers[index].SetFloat(math.Float64frombits(value.StaleNaN))
	}
	t.output.Rows = rows[:firstMarker+len(markers)]
}
