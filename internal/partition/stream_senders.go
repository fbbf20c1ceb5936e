package partition

import (
	"maps"
	"math"
	"slices"

	"panedb/internal/store"
)

const (
	// maxStreamSenders of a series have ownerships from topology.ClusterVersion8 on. A client chooses the replica labels, and no limit of series counts them.
	maxStreamSenders = 8
	// From topology.ClusterVersion9 on, a further sender replaces one that has been silent for minEvictedSilence milliseconds.
	minEvictedSilence = 120_000
)

// freeSlot reports whether the series has room for the ownerships of a further sender, whose sample is at timestamp.
func (s *senderStreams) freeSlot(id store.SeriesID, timestamp int64, mayEvict bool) (hasSlot bool) {
	senders := s.pageSenders.Find(id / ownershipPageLength)
	if senders == nil || len(*senders) < maxStreamSenders {
		return true
	}
	count, oldest, oldestTime := 0, SenderID(0), int64(math.MaxInt64)
	for _, sender := range *senders {
		if spans := s.tables[sender].getOwnerships(id); len(spans) > 0 {
			count++
			// The order of the list differs between replicas, so it must not break a tie.
			if lastTime := spans[len(spans)-1].maxTime; lastTime < oldestTime || lastTime == oldestTime && sender < oldest {
				oldest, oldestTime = sender, lastTime
			}
		}
	}
	if count < maxStreamSenders {
		return true
	} else if !mayEvict || oldestTime > timestamp-minEvictedSilence {
		return false
	}
	table := s.tables[oldest]
	table.pages.Find(id / ownershipPageLength)[id%ownershipPageLength] = ownership{}
	if delete(table.changed, id); !table.hasOwnershipInPage(id) {
		*senders = slices.DeleteFunc(*senders, func(sender SenderID) bool { return sender == oldest })
		// The deletion of a page reads its whole table, so it waits until that cost is amortized.
		if s.emptiedCount++; s.emptiedCount > s.pageSenders.CountPages()*maxStreamSenders {
			s.deleteEmptyPages()
		}
	}
	return true
}

func (s *senderStreams) deleteEmptyPages() {
	s.emptiedCount = 0
	maps.DeleteFunc(s.tables, func(sender SenderID, table *instrumentTable) bool {
		if sender == 0 {
			return false
		}
		table.pages.DeleteFunc(func(number uint64, _ *ownershipPage) bool {
			return !table.hasOwnershipInPage(number * ownershipPageLength)
		})
		return table.isEmpty()
	})
}

// hasOwnershipInPage takes any series of the page.
func (t *instrumentTable) hasOwnershipInPage(id store.SeriesID) bool {
	for offset := range store.SeriesID(ownershipPageLength) {
		if len(t.getOwnerships(id-id%ownershipPageLength+offset)) > 0 {
			return true
		}
	}
	return false
}

// indexSender precedes the first ownership of sender in the series.
func (s *senderStreams) indexSender(id store.SeriesID, sender SenderID) {
	if table := s.tables[sender]; table == nil || !table.hasOwnershipInPage(id) {
		senders := s.pageSenders.GetOrCreate(id / ownershipPageLength)
		*senders = append(*senders, sender)
	}
}

// rebuildIndex needs tables without empty pages.
func (s *senderStreams) rebuildIndex() {
	s.pageSenders.Clear()
	s.emptiedCount = 0
	for sender, table := range s.tables {
		if sender == 0 {
			continue
		}
		for number := range table.pages.All {
			senders := s.pageSenders.GetOrCreate(number)
			*senders = append(*senders, sender)
		}
	}
}
