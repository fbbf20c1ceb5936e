package window

import (
	"panedb/internal/sliceutil"

	"slices"
	"unsafe"

	"panedb/internal/store"
)

// This file records long windows. It reads only their two edges, and takes the
// interior from a digest, which it moves forward by the samples of those edges.
//
//	window starts          interior.from                interior.to       window ends
//	|------ left edge ------|------------ digest ------------|------ right edge ------|

// These are in milliseconds.
const (
	// MaxShortWidth is the greatest width that a Lookahead records by scanning all of it.
	MaxShortWidth = 80 * 60_000
	// rightEdgeLength keeps nearly all late samples out of the interior.
	rightEdgeLength = store.SettledAge
	// probeLength is how far the left edge is scanned into the interior, for its new first sample.
	probeLength = 90_000
	// cutoffMargin is how far the retention cutoff can advance before it hides samples of the interior.
	cutoffMargin = 10 * 60_000
)

// interior is the time range (from, to].
type interior struct{ from, to int64 }

// isVisible reports whether an epoch with that retention cutoff shows all samples of i.
func (i interior) isVisible(cutoff int64) bool { return cutoff <= i.from+1 }

// digestList is the digests of all rows of a Lookahead.
type digestList struct {
	digests []digest
	// The computed digests cover current. The next update moves them all to target.
	current, target interior
}

// setTarget chooses the interior of the windows of one width that end from firstEnd to lastEnd.
func (l *digestList) setTarget(width, firstEnd, lastEnd, cutoff int64) {
	l.target = interior{max(lastEnd-width, cutoff+cutoffMargin), firstEnd - rightEdgeLength}
	isNear := func(a, b int64) bool { return a-b <= rightEdgeLength/2 && b-a <= 2*rightEdgeLength }
	if l.current.isVisible(cutoff) && isNear(l.current.from, l.target.from) && isNear(l.current.to, l.target.to) {
		l.target = interior{max(l.target.from, l.current.from), max(l.target.to, l.current.to)}
		return
	}
	clear(l.digests)
	l.current = l.target
}

func (l *digestList) measureBytes() int {
	total := len(l.digests) * int(unsafe.Sizeof(digest{}))
	for i := range l.digests {
		total += cap(l.digests[i].listResets()) * int(unsafe.Sizeof(timedValue{}))
	}
	return total
}

// edgeBuffer holds the live samples of some rows in one time range.
type edgeBuffer struct {
	timestamps []int64
	values     []float64
	rows       []edgeRow
}

type edgeRow struct {
	timestampStart, valueStart, count int
	hasHistograms                     bool
}

func (e *edgeBuffer) getSamples(row int) samples {
	r := e.rows[row]
	return samples{timestamps: e.timestamps[r.timestampStart:][:r.count], values: e.values[r.valueStart:][:r.count]}
}

// scanEdge fills e with the samples in (from, to].
func (r *Recorder) scanEdge(e *edgeBuffer, reader *store.Reader, ids []store.SeriesID, from, to int64) error {
	e.timestamps, e.values, e.rows = e.timestamps[:0], e.values[:0], append(e.rows[:0], make([]edgeRow, len(ids))...)
	return reader.ScanBatches(ids, from+1, to, func(first int, batch *store.Samples) {
		r.scanned.AddBatch(batch)
		timestampStart := len(e.timestamps)
		for index := range batch.SeriesCount {
			r.series.Reset(batch.Timestamps, batch.GetValues(index), 0, batch.MayHaveNaN)
			live := r.series.live
			if index == 0 || batch.MayHaveNaN {
				timestampStart, e.timestamps = len(e.timestamps), append(e.timestamps, live.timestamps...)
			}
			e.rows[first+index] = edgeRow{timestampStart, len(e.values), len(live.values), batch.Histograms != nil}
			e.values = append(e.values, live.values...)
		}
	})
}

// recordLongRows adds the rows with the given ids to the open run, and to later ones.
func (r *Recorder) recordLongRows(reader *store.Reader, ids []store.SeriesID, firstEnd int64) error {
	l := r.target
	digests, current, target := l.long.digests[r.open.getEndRow():][:len(ids)], l.long.current, l.long.target
	if err := r.scanEdge(&r.leftEdge, reader, ids, min(firstEnd-l.key.LongWidth, current.from), target.from+probeLength); err != nil {
		return err
	}
	if err := r.scanEdge(&r.rightEdge, reader, ids, current.to, l.through); err != nil {
		return err
	}
	for row := range digests {
		r.moveDigest(&digests[row], row)
	}
	if err := r.computeDigests(reader, ids, digests); err != nil {
		return err
	}
	for row := range digests {
		r.addLongRow(&digests[row], r.leftEdge.getSamples(row), r.rightEdge.getSamples(row))
	}
	return nil
}

// moveDigest moves d to the target interior, or clears it.
func (r *Recorder) moveDigest(d *digest, row int) {
	kind, current, target := r.target.key.Kind, r.target.long.current, r.target.long.target
	if r.leftEdge.rows[row].hasHistograms || r.rightEdge.rows[row].hasHistograms {
		*d = digest{isComputed: true, isUnsupported: true}
		return
	}
	if d.isComputed && !d.isUnsupported {
		entering, _ := r.rightEdge.getSamples(row).splitAt(target.to)
		d.appendSamples(kind, entering)
		_, leaving := r.leftEdge.getSamples(row).splitAt(current.from)
		d.isComputed = d.removeSamples(kind, leaving, sliceutil.CountThrough(leaving.timestamps, target.from))
	}
	if !d.isComputed || d.isUnsupported {
		*d = digest{}
	}
}

// computeDigests reads the interior of the rows whose digest is not computed.
func (r *Recorder) computeDigests(reader *store.Reader, ids []store.SeriesID, digests []digest) error {
	var missingIDs []store.SeriesID
	var missing []*digest
	for row := range digests {
		if !digests[row].isComputed {
			missingIDs, missing, digests[row].isComputed = append(missingIDs, ids[row]), append(missing, &digests[row]), true
		}
	}
	kind, target := r.target.key.Kind, r.target.long.target
	return reader.ScanPieces(missingIDs, target.from+1, target.to, func(index int, header *store.RowHeader) bool {
		r.scanned.RollupCount++
		return missing[index].appendHeader(kind, header)
	}, func(index int, piece *store.Samples) {
		r.scanned.AddSeries(piece)
		r.series.Reset(piece.Timestamps, piece.Values, 0, piece.MayHaveNaN)
		missing[index].appendSamples(kind, r.series.live)
		missing[index].isUnsupported = missing[index].isUnsupported || piece.Histograms != nil
	})
}

// addLongRow records the two edges of a row with substitutes for its digest between them.
func (r *Recorder) addLongRow(d *digest, left, right samples) {
	left, _ = left.splitAt(r.target.long.target.from)
	_, right = right.splitAt(r.target.long.target.to)
	joined := &r.joined
	joined.timestamps, joined.values = append(joined.timestamps[:0], left.timestamps...), append(joined.values[:0], left.values...)
	d.appendSubstitutes(r.target.key.Kind, joined)
	joined.timestamps, joined.values = append(joined.timestamps, right.timestamps...), append(joined.values, right.values...)
	r.series.Reset(joined.timestamps, joined.values, 0, false)

	omitted := omission{index: len(left.values) + 1, count: max(int(d.count)-2, 0)}
	if r.target.key.Kind == counterKind && d.count >= 2 {
		// Any window that includes the second substitute includes all resets of the digest.
		resets, index := r.series.getResets(), int32(omitted.index)
		from, _ := slices.BinarySearch(resets, index)
		to, _ := slices.BinarySearch(resets, index+1)
		r.series.resets = slices.Delete(resets, from, to)
		r.interiorResets = d.listResets()
	}
	r.addRow(rowTraits{omitted, d.isUnsupported, noMarker})
	r.interiorResets = nil
}
