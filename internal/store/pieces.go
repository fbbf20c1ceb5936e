package store

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"panedb/internal/store/blockfile"

	"github.com/prometheus/prometheus/model/histogram"
)

// RowHeader summarizes the samples of one series in one block. They are floats and not NaN.
type RowHeader struct {
	Count               int
	FirstTime, LastTime int64
	blockfile.ValueSummary
}

// ScanPieces is Scan for long ranges. It gives each series in pieces, in time order; the pieces
// of different series interleave. A piece that has a header is passed to visitHeader, and its
// samples are decoded for visitSamples only if that returns false.
func (r *Reader) ScanPieces(ids []SeriesID, minTime, maxTime int64,
	visitHeader func(index int, header *RowHeader) (isAccepted bool), visitSamples func(index int, samples *Samples),
) (err error) {
	defer r.guardFaults().finish(&err)
	blocks := slices.DeleteFunc(slices.Clone(r.sources.blocks), func(b *block) bool {
		return b.Headers.Len() == 0 || !r.showsWholeBlock(b, minTime, maxTime) || b.MaxTime == math.MaxInt64
	})
	if len(blocks) == 0 {
		return r.Scan(ids, minTime, maxTime, visitSamples)
	}
	scan := pieceScan{reader: r, visitHeader: visitHeader, visitSamples: visitSamples}
	for first := 0; first < len(ids) && scan.err == nil; first += locatedLength {
		scan.first, scan.ids = first, ids[first:min(first+locatedLength, len(ids))]
		fill(scan.startTimes[:], minTime)
		for _, b := range blocks {
			scan.visitBlock(b)
		}
		for position := range scan.ids {
			scan.pending = append(scan.pending, position)
			scan.endTimes[position] = maxTime
		}
		scan.visitPendingSamples()
	}
	return scan.err
}

// pieceScan is the state of ScanPieces for the series from first on.
type pieceScan struct {
	reader       *Reader
	visitHeader  func(int, *RowHeader) bool
	visitSamples func(int, *Samples)
	first        int
	ids          []SeriesID
	err          error
	// The samples of ids[i] before startTimes[i] have been visited. For each i in pending,
	// those up to endTimes[i] are next.
	startTimes, endTimes [locatedLength]int64
	pending              []int
	pendingIDs           []SeriesID
	headers              [locatedLength]RowHeader
	lastToken            uint64
	locator              scanner
}

// visitBlock passes on the headers of b that no other source of their series interrupts,
// each after the samples before it. Samples that it leaves are visited with a later piece.
func (p *pieceScan) visitBlock(b *block) {
	p.loadHeaders(b)
	others := p.reader.sources
	others.blocks = slices.DeleteFunc(slices.Clone(others.blocks), func(other *block) bool { return other == b })
	p.setError(p.reader.scanVisible(others, p.ids, b.MinTime, b.MaxTime, true, func(first int, batch *Samples) {
		for position := first; position < first+batch.SeriesCount; position++ {
			header := &p.headers[position]
			if next, _ := slices.BinarySearch(batch.Timestamps, header.FirstTime); next < len(batch.Timestamps) && batch.Timestamps[next] <= header.LastTime {
				header.Count = 0
			}
		}
	}))
	for position := range p.ids {
		if header := &p.headers[position]; header.Count > 0 && header.FirstTime > p.startTimes[position] {
			p.pending, p.endTimes[position] = append(p.pending, position), header.FirstTime-1
		}
	}
	p.visitPendingSamples()
	for position := range p.ids {
		if header := &p.headers[position]; header.Count > 0 && header.FirstTime >= p.startTimes[position] && p.err == nil {
			p.startTimes[position] = header.FirstTime
			if p.visitHeader(p.first+position, header) {
				p.startTimes[position] = header.LastTime + 1
			}
		}
	}
}

// loadHeaders sets p.headers, with Count 0 for a series that has none in b.
func (p *pieceScan) loadHeaders(b *block) {
	p.locator.reset(sources{index: p.reader.view, blocks: []*block{b}}, minTimestamp, math.MaxInt64, math.MaxUint64)
	p.locator.skipValues = true
	p.locator.selectMetric(p.ids[0])
	p.locator.locate(p.ids)
	clear(p.headers[:len(p.ids)])
	cursor, summaries, next := &p.locator.blocks[0], b.Headers.Unverified, 0
	for _, extent := range cursor.extents {
		if extent.run.Timeline == noTimeline {
			continue
		}
		record := b.ReadTimeline(&cursor.timelinePages, extent.run.Timeline)
		firstTime, _ := b.ReadFirstTimestamp(record)
		for position := extent.start; position < extent.end; position++ {
			row := extent.run.Row + extent.skipCount + position - extent.start
			next = blockfile.SearchNear(next+1, 0, len(summaries), func(index int) bool { return summaries[index].Row >= row })
			// A header that damage hides from the search only causes its row to be decoded.
			if next < len(summaries) && summaries[next].Row == row {
				p.headers[position] = RowHeader{record.Count, firstTime, record.MaxTime, b.Headers.Get(next)}
			}
		}
	}
}

// visitPendingSamples empties p.pending. Series whose ranges start within an hour of each
// other share a scan, so that one with a long range does not make the others decode it.
func (p *pieceScan) visitPendingSamples() {
	for len(p.pending) > 0 {
		var group []int
		start := p.startTimes[p.pending[0]]
		bounds := emptyTimeRange
		p.pendingIDs = p.pendingIDs[:0]
		p.pending = slices.DeleteFunc(p.pending, func(position int) bool {
			if uint64(max(p.startTimes[position], start)-min(p.startTimes[position], start)) > uint64(maxCheckpointAge) {
				return false
			}
			group, p.pendingIDs = append(group, position), append(p.pendingIDs, p.ids[position])
			bounds.extend(p.startTimes[position], p.endTimes[position])
			return true
		})
		if p.err != nil {
			continue
		}
		var piece Samples
		p.setError(p.reader.Scan(p.pendingIDs, bounds.minTime, bounds.maxTime, func(index int, samples *Samples) {
			position, timestamps := group[index], samples.Timestamps
			from, _ := slices.BinarySearch(timestamps, p.startTimes[position])
			to := sort.Search(len(timestamps), func(index int) bool { return timestamps[index] > p.endTimes[position] })
			if from >= to {
				return
			}
			p.lastToken++
			piece = Samples{SeriesCount: 1, Timestamps: timestamps[from:to], Values: samples.Values[from:to], Token: p.lastToken, MayHaveNaN: samples.MayHaveNaN}
			if samples.Histograms != nil && slices.ContainsFunc(samples.Histograms[from:to], func(h *histogram.FloatHistogram) bool { return h != nil }) {
				piece.Histograms = samples.Histograms[from:to]
			}
			p.visitSamples(p.first+position, &piece)
		}))
	}
}

func (p *pieceScan) setError(err error) { p.err = cmp.Or(p.err, err) }
