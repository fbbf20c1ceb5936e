package placement

import (
	"time"

	"panedb/internal/compiler"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// reportMethod carries a node's report to the coordinator. The reply is empty.
//
//	report = version uvarint(node) varint(budget) varint(cores) uvarint(n) n*usage uvarint(m) m*entry
//	usage  = summary bool(recurring) 10*varint, in the order of encode
//	entry  = key text(state) text(demotion reason) 8*varint, in the order of encode
//	key    = uint64(fingerprint) varint(pane width) varint(retained panes)
const (
	reportMethod  = "placement.report"
	reportVersion = 2
)

// report holds a node's reads since its last report and, at times, the state of its summaries.
type report struct {
	node topology.NodeID
	resources
	usages  []summary.Usage
	entries []entryReport
}

// resources are the summary memory, in bytes, and the cores of a node.
type resources struct {
	budget    int64
	coreCount int
}

// entryReport is the part of a summary.Status that the planner uses. Counters are cumulative.
type entryReport struct {
	key                                entryKey
	state                              summary.State
	demotionReason                     string
	groupCount, seriesCount, paneCount int
	bytes, readCount                   int64
	readCPU, upkeepCPU, warmUpCPU      time.Duration
}

func newEntryReport(status summary.Status) entryReport {
	return entryReport{
		key: getPlacementKey(status.Placement), state: status.State, demotionReason: status.DemotionReason,
		groupCount: status.GroupCount, seriesCount: status.SeriesCount, paneCount: status.PaneCount,
		bytes: status.Bytes, readCount: status.ReadCount,
		readCPU: status.ReadCPU, upkeepCPU: status.PaneCPU + status.CorrectionCPU, warmUpCPU: status.WarmUpCPU,
	}
}

func getPlacementKey(placement summary.Placement) entryKey {
	return entryKey{placement.Summary.Fingerprint(), grid{placement.PaneWidth, placement.RetainedPanes}}
}

func (k entryKey) encode(encoder *wire.Encoder) {
	encoder.Uint64(uint64(k.fingerprint))
	encodeVarints(encoder, k.paneWidth, int64(k.paneCount))
}

func decodeEntryKey(decoder *wire.Decoder) entryKey {
	return entryKey{compiler.Fingerprint(decoder.Uint64()), grid{decoder.Varint(), int(decoder.Varint())}}
}

func encodeVarints(encoder *wire.Encoder, values ...int64) {
	for _, value := range values {
		encoder.Varint(value)
	}
}

func (r report) encode() []byte {
	encoder := &wire.Encoder{}
	encoder.Byte(reportVersion)
	encoder.Uvarint(uint64(r.node))
	encodeVarints(encoder, r.budget, int64(r.coreCount))
	encoder.Count(len(r.usages))
	for _, u := range r.usages {
		u.Summary.Encode(encoder)
		encoder.Bool(u.Recurring)
		encodeVarints(encoder, u.PaneWidth, int64(u.StepCount), u.MaxAge, int64(u.RequestCount), int64(u.RebuildCount),
			int64(u.RebuiltSteps), int64(u.RebuildCPU), int64(u.RebuildLatency), int64(u.SeriesCount), int64(u.GroupCount))
	}
	encoder.Count(len(r.entries))
	for _, e := range r.entries {
		e.key.encode(encoder)
		encoder.Text(string(e.state))
		encoder.Text(e.demotionReason)
		encodeVarints(encoder, int64(e.groupCount), int64(e.seriesCount), int64(e.paneCount), e.bytes, e.readCount,
			int64(e.readCPU), int64(e.upkeepCPU), int64(e.warmUpCPU))
	}
	return encoder.Bytes
}

func decodeReport(data []byte) (report, error) {
	d := wire.NewDecoder(data)
	d.Version("placement report", reportVersion)
	r := report{node: topology.NodeID(d.Uvarint()), resources: resources{d.Varint(), int(d.Varint())}}
	for count := d.Count(); count > 0 && d.Err() == nil; count-- {
		r.usages = append(r.usages, summary.Usage{
			Summary: compiler.DecodeSummary(d), Recurring: d.Bool(), PaneWidth: d.Varint(), StepCount: int(d.Varint()), MaxAge: d.Varint(),
			RequestCount: int(d.Varint()), RebuildCount: int(d.Varint()), RebuiltSteps: int(d.Varint()),
			RebuildCPU: time.Duration(d.Varint()), RebuildLatency: time.Duration(d.Varint()), SeriesCount: int(d.Varint()), GroupCount: int(d.Varint()),
		})
	}
	for count := d.Count(); count > 0 && d.Err() == nil; count-- {
		r.entries = append(r.entries, entryReport{
			key: decodeEntryKey(d), state: summary.State(d.Text()), demotionReason: d.Text(),
			groupCount: int(d.Varint()), seriesCount: int(d.Varint()), paneCount: int(d.Varint()), bytes: d.Varint(), readCount: d.Varint(),
			readCPU: time.Duration(d.Varint()), upkeepCPU: time.Duration(d.Varint()), warmUpCPU: time.Duration(d.Varint()),
		})
	}
	return r, d.Finish()
}
