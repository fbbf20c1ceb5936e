package pair

import (
	"math"
	"slices"

	"panedb/internal/partition/seriespage"
	"panedb/internal/store"
	"panedb/internal/store/sparse"
	"panedb/internal/wire"
)

// An election ends with the lateness window, but an import or a restore can come at any time. So from
// topology.ClusterVersion6 on, a partition keeps the senders of a series until the store retires it.

const (
	// maxPageSpans bounds the spans of a page. Beyond it, the first two become one of SeveralSenders.
	maxPageSpans = 8
	// pastSenderSweepInterval is the time between two removals of retired series, in milliseconds of the watermark.
	pastSenderSweepInterval = 3_600_000
)

// senderSpan bounds the timestamps of the values that one sender has saved in some series of a page.
type senderSpan struct {
	senderPositions
	minTime, maxTime int64
	// isArchived is set for an import or a restore, and not for an election.
	isArchived bool
}

func (s *senderSpan) addSpan(other senderSpan) {
	s.sender, s.isArchived = mergeSenders(s.sender, other.sender), s.isArchived && other.isArchived
	s.minTime, s.maxTime = min(s.minTime, other.minTime), max(s.maxTime, other.maxTime)
	for index, word := range other.bits {
		s.bits[index] |= word
	}
}

// PastSenders holds the senders of imports, of restores, and of the elections that have been removed.
type PastSenders struct {
	pages sparse.Table[[]senderSpan] // by SeriesID / electionPageLength
}

// GetPastSenders returns the table, for its codec.
func (t *Tracker) GetPastSenders() *PastSenders { return &t.past }

// addSpan needs no added.bits.
func (p *PastSenders) addSpan(id store.SeriesID, added senderSpan) {
	added.bits.set(id % electionPageLength)
	spans := p.pages.GetOrCreate(id / electionPageLength)
	for index := range *spans {
		if known := &(*spans)[index]; known.sender == added.sender && known.isArchived == added.isArchived {
			known.addSpan(added)
			return
		}
	}
	if len(*spans) == maxPageSpans {
		(*spans)[0].addSpan((*spans)[1])
		*spans = slices.Delete(*spans, 1, 2)
	}
	*spans = append(*spans, added)
}

// isOtherSender reports whether known and own together stand for at least two senders.
func isOtherSender(known, own SenderID) bool { return mergeSenders(known, own) == SeveralSenders }

// hasOtherSender is that of Tracker. With needsArchive it ignores the senders of elections.
func (p *PastSenders) hasOtherSender(id store.SeriesID, own SenderID, minTime, maxTime int64, needsArchive bool) bool {
	spans := p.pages.Find(id / electionPageLength)
	return spans != nil && slices.ContainsFunc(*spans, func(span senderSpan) bool {
		return span.bits.has(id%electionPageLength) && isOtherSender(span.sender, own) &&
			span.minTime <= maxTime && span.maxTime >= minTime && (span.isArchived || !needsArchive)
	})
}

// mayHaveSender reports whether sender may have saved a value of a series at timestamp.
func (p *PastSenders) mayHaveSender(id store.SeriesID, sender SenderID, timestamp int64) bool {
	spans := p.pages.Find(id / electionPageLength)
	return spans != nil && slices.ContainsFunc(*spans, func(span senderSpan) bool {
		return span.bits.has(id%electionPageLength) && (span.sender == sender || span.sender == SeveralSenders) && span.minTime <= timestamp && span.maxTime >= timestamp
	})
}

// RecordArchivedValue follows the saving of an imported or restored value that has a sender, and precedes the next run.
func (t *Tracker) RecordArchivedValue(id store.SeriesID, sender SenderID, timestamp int64) {
	t.past.addSpan(id, senderSpan{senderPositions{sender: sender}, timestamp, timestamp, true})
}

// recordElection precedes the removal of an election, which does not know when its senders began.
func (t *Tracker) recordElection(id store.SeriesID, series *election) {
	if t.HasVersion6 {
		t.past.addSpan(id, senderSpan{senderPositions: senderPositions{sender: series.getSavedSender()}, minTime: noTime, maxTime: series.getNewestTime()})
	}
}

// EnableVersion6 precedes the first barrier of topology.ClusterVersion6. It records the senders that the writerTable knows.
func (t *Tracker) EnableVersion6() {
	t.HasVersion6 = true
	for _, run := range t.writers {
		for id := run.start; id < run.end; id++ {
			t.past.addSpan(id, senderSpan{senderPositions{sender: run.sender}, noTime, math.MaxInt64, run.isImported})
		}
	}
}

// sweepPastSenders removes the pages whose series are all retired, if watermark starts a pastSenderSweepInterval.
func (t *Tracker) sweepPastSenders(watermark int64) {
	if watermark/pastSenderSweepInterval == t.watermark/pastSenderSweepInterval {
		return
	}
	t.past.pages.DeleteFunc(func(pageIndex uint64, spans *[]senderSpan) bool {
		for position := range uint64(electionPageLength) {
			if slices.ContainsFunc(*spans, func(span senderSpan) bool { return span.bits.has(position) }) && !t.Store.IsRetired(pageIndex*electionPageLength+position) {
				return false
			}
		}
		return true
	})
}

// IsEmpty is true before topology.ClusterVersion6.
func (p *PastSenders) IsEmpty() bool { return p.pages.CountPages() == 0 }

// Encode appends: (pageIndex+1 count (sender:4 bits:16 minTime:varint maxTime:varint isArchived:byte)*)* 0.
func (p *PastSenders) Encode(encoder *wire.Encoder) {
	seriespage.Encode(encoder, &p.pages, func(spans *[]senderSpan) {
		wire.EncodeList(encoder, *spans, func(encoder *wire.Encoder, span senderSpan) {
			span.encode(encoder)
			encoder.Varint(span.minTime)
			encoder.Varint(span.maxTime)
			encoder.Bool(span.isArchived)
		})
	})
}

// Decode reads what Encode wrote.
func (p *PastSenders) Decode(decoder *wire.Decoder) {
	seriespage.Decode(decoder, &p.pages, electionPageLength, func(spans *[]senderSpan) {
		*spans = wire.DecodeList(decoder, func(decoder *wire.Decoder) senderSpan {
			return senderSpan{decodeSenderPositions(decoder), decoder.Varint(), decoder.Varint(), decoder.Bool()}
		})
	})
}
