package inputs

import (
	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The enclosing messages carry the version of these forms.
//
//	range      = varint(min time) varint(max time)
//	projection = texts(names) bool(all)

// EncodeChangeRequest appends the wire form of request.
//
//	request = uvarint(epoch) varint(watermark) text(metric) projection varint(min time)
func EncodeChangeRequest(encoder *wire.Encoder, request ChangeRequest) {
	encoder.Uvarint(request.Since.Number)
	encoder.Varint(request.Since.Watermark)
	encoder.Text(request.MetricName)
	request.Projection.encode(encoder)
	encoder.Varint(request.MinTime)
}

// DecodeChangeRequest reads what EncodeChangeRequest wrote.
func DecodeChangeRequest(decoder *wire.Decoder) ChangeRequest {
	since := topology.Epoch{Number: decoder.Uvarint(), Watermark: decoder.Varint()}
	return ChangeRequest{Since: since, MetricName: decoder.Text(), Projection: decodeProjection(decoder), MinTime: decoder.Varint()}
}

// EncodeMetricChanges appends the wire form of changes.
//
//	changes = range(all) uvarint(n) n*( labels range )
func EncodeMetricChanges(encoder *wire.Encoder, changes MetricChanges) {
	changes.All.encode(encoder)
	encoder.Count(len(changes.ByLabels))
	for projected, times := range changes.ByLabels {
		cell.EncodeLabels(encoder, projected)
		times.encode(encoder)
	}
}

// DecodeMetricChanges reads what EncodeMetricChanges wrote.
func DecodeMetricChanges(decoder *wire.Decoder) MetricChanges {
	changes := MetricChanges{All: decodeRange(decoder)}
	for count := decoder.Count(); count > 0 && decoder.Err() == nil; count-- {
		changes.addChange(cell.DecodeLabels(decoder), decodeRange(decoder))
	}
	return changes
}

// EncodeGapRequest appends the wire form of request.
//
//	request = source range(window) varint(default interval) uvarint(n) n*( projection varint(min end time) uvarint(max groups) bool(counts series) bool(has keys) [key set] )
//	source  = uvarint(n) n*matchers varint(history) bool(recorded)
func EncodeGapRequest(encoder *wire.Encoder, request GapRequest) {
	request.encodeSource(encoder)
	request.Window.encode(encoder)
	encoder.Varint(request.DefaultInterval)
	wire.EncodeList(encoder, request.Reports, func(encoder *wire.Encoder, report ReportRequest) {
		report.Projection.encode(encoder)
		encoder.Varint(report.MinEndTime)
		encoder.Count(report.MaxGroups)
		encoder.Bool(report.CountsSeries)
		if encoder.Bool(report.CountedKeys != nil); report.CountedKeys != nil {
			report.CountedKeys.Encode(encoder)
		}
	})
}

// DecodeGapRequest reads what EncodeGapRequest wrote.
func DecodeGapRequest(decoder *wire.Decoder) GapRequest {
	source := Source{Selectors: wire.DecodeList(decoder, (*wire.Decoder).Matchers), History: decoder.Varint(), IsRecorded: decoder.Bool()}
	if len(source.Selectors) == 0 || source.History < 0 {
		decoder.Failf("a source has %d selectors and a history of %d ms", len(source.Selectors), source.History)
	}
	return GapRequest{Source: source, Window: decodeRange(decoder), DefaultInterval: decoder.Varint(), Reports: wire.DecodeList(decoder, func(decoder *wire.Decoder) ReportRequest {
		report := ReportRequest{Projection: decodeProjection(decoder), MinEndTime: decoder.Varint(), MaxGroups: int(decoder.Uvarint()), CountsSeries: decoder.Bool()}
		if decoder.Bool() {
			report.CountedKeys = compiler.DecodeKeySet(decoder)
		}
		return report
	})}
}

// EncodeReports appends the wire form of reports.
//
//	reports = uvarint(n) n*( uvarint(series) varint(interval) uvarint(its weight) uvarint(incomplete series) uvarint(n) n*group )
//	group   = labels uvarint(series) uvarint(n) n*( varint(due) varint(end, or minus its ended series) uvarint(series) ) uvarint(n) n*varint(end)
func EncodeReports(encoder *wire.Encoder, reports []Report) {
	wire.EncodeList(encoder, reports, func(encoder *wire.Encoder, report Report) {
		encoder.Count(report.SeriesCount)
		encoder.Varint(report.Interval)
		encoder.Count(report.IntervalWeight)
		encoder.Count(report.IncompleteCount)
		encoder.Count(len(report.Groups))
		for projected, group := range report.Groups {
			cell.EncodeLabels(encoder, projected)
			encoder.Count(group.SeriesCount)
			wire.EncodeList(encoder, group.Gaps, encodeGap)
			wire.EncodeList(encoder, group.Ends, (*wire.Encoder).Varint)
		}
	})
}

// DecodeReports reads what EncodeReports wrote.
func DecodeReports(decoder *wire.Decoder) []Report {
	return wire.DecodeList(decoder, func(decoder *wire.Decoder) Report {
		report := Report{SeriesCount: int(decoder.Uvarint()), Interval: decoder.Varint(), IntervalWeight: int(decoder.Uvarint()), IncompleteCount: int(decoder.Uvarint())}
		for count := decoder.Count(); count > 0 && decoder.Err() == nil; count-- {
			group := report.getGroup(cell.DecodeLabels(decoder))
			*group = Group{int(decoder.Uvarint()), wire.DecodeList(decoder, decodeGap), wire.DecodeList(decoder, (*wire.Decoder).Varint)}
		}
		return report
	})
}

func encodeGap(encoder *wire.Encoder, gap Gap) {
	encoder.Varint(gap.Due)
	encoder.Varint(gap.End - int64(gap.EndedCount))
	if gap.Interval != 0 || gap.Count == 0 { // No gap has a count of 0, so that announces the interval.
		encoder.Count(0)
		encoder.Varint(gap.Interval)
	}
	encoder.Count(gap.Count)
}

func decodeGap(decoder *wire.Decoder) Gap {
	due, end := decoder.Varint(), decoder.Varint()
	gap := Gap{Due: due, End: max(end, 0), Count: int(decoder.Uvarint()), EndedCount: int(-min(end, 0))}
	if gap.Count == 0 {
		gap.Interval, gap.Count = decoder.Varint(), int(decoder.Uvarint())
	}
	return gap
}

func (s *Source) encodeSource(encoder *wire.Encoder) {
	wire.EncodeList(encoder, s.Selectors, (*wire.Encoder).Matchers)
	encoder.Varint(s.History)
	encoder.Bool(s.IsRecorded)
}

func (r TimeRange) encode(encoder *wire.Encoder) {
	encoder.Varint(r.MinTime)
	encoder.Varint(r.MaxTime)
}

func decodeRange(decoder *wire.Decoder) TimeRange {
	return TimeRange{decoder.Varint(), decoder.Varint()}
}

func (p Projection) encode(encoder *wire.Encoder) {
	encoder.Texts(p.Names)
	encoder.Bool(p.IsAll)
}

func decodeProjection(decoder *wire.Decoder) Projection {
	return Projection{decoder.Texts(), decoder.Bool()}
}
