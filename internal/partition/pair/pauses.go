package pair

import (
	"math"
	"slices"
	"sort"
	"unsafe"

	"panedb/internal/wire"
)

// pause is a stale marker that one sender has sent for some series of a page, whether or not it was saved.
type pause struct {
	// resumeTime is that of the sender's first known value after the marker, or notResumed.
	markerTime, resumeTime int64
	sender                 SenderID
	bits                   positionBits
}

const (
	notResumed = math.MaxInt64
	pauseBytes = int(unsafe.Sizeof(pause{}))
)

// pauseList has the pauses of the lateness window, ascending by markerTime. An eviction leaves it.
type pauseList []pause

// countBefore returns the number of pauses whose markers precede timestamp.
func (l pauseList) countBefore(timestamp int64) int {
	if len(l) == 0 || l[len(l)-1].markerTime < timestamp {
		return len(l)
	}
	return sort.Search(len(l), func(index int) bool { return l[index].markerTime >= timestamp })
}

// selectRange returns the pauses with markers from minTime to before endTime.
func (l pauseList) selectRange(minTime, endTime int64) pauseList {
	l = l[l.countBefore(minTime):]
	return l[:l.countBefore(endTime)]
}

// findLastPause returns the last pause of sender in the series at position.
func (l pauseList) findLastPause(position uint64, sender SenderID) (_ pause, isFound bool) {
	for index := len(l) - 1; index >= 0; index-- {
		if l[index].sender == sender && l[index].bits.has(position) {
			return l[index], true
		}
	}
	return pause{}, false
}

// setPause adds a pause to the series at position, or changes its resumeTime. It ignores updated.bits.
func (t *Tracker) setPause(page *electionPage, position uint64, updated pause) {
	list, isSet := page.pauses, false
	index := list.countBefore(updated.markerTime + 1)
	for ; index > 0 && list[index-1].markerTime == updated.markerTime; index-- {
		switch known := &list[index-1]; {
		case known.sender != updated.sender:
		case known.resumeTime == updated.resumeTime:
			known.bits.set(position)
			isSet = true
		default:
			if known.bits.clear(position); known.bits == (positionBits{}) {
				list = slices.Delete(list, index-1, index)
			}
		}
	}
	if !isSet {
		updated.bits = positionBits{}
		updated.bits.set(position)
		list = slices.Insert(list, index, updated)
	}
	t.pauseCount += len(list) - len(page.pauses)
	page.pauses = list
}

func (p *electionPage) expirePauses(oldestTime int64) {
	p.pauses = slices.DeleteFunc(p.pauses, func(known pause) bool {
		return known.resumeTime < oldestTime || known.resumeTime == notResumed && known.markerTime < oldestTime
	})
	if len(p.pauses) <= cap(p.pauses)/4 {
		p.pauses = append(pauseList(nil), p.pauses...)
	}
}

// recordMarker precedes the election of a stale marker of the sender at index. It reports whether the marker is
// new, follows a later value of its sender, and ends the series: that value may have retracted the others' markers.
func (t *Tracker) recordMarker(series *election, index int, sample *Sample) (isSaved bool) {
	page, position, timestamp := t.pages.Find(sample.Series/electionPageLength), sample.Series%electionPageLength, sample.Timestamp
	if _, isKnown := page.pauses.selectRange(timestamp, timestamp+1).findLastPause(position, sample.Sender); isKnown || timestamp < t.getOldestTime() {
		return false
	}
	added := pause{markerTime: timestamp, resumeTime: notResumed, sender: sample.Sender}
	if lastTime := series.senders[index].lastTime; lastTime > timestamp {
		added.resumeTime = min(lastTime, timestamp+series.getInterval()) // The value of the next scrape may have arrived too.
	}
	t.setPause(page, position, added)
	return added.resumeTime != notResumed && !slices.ContainsFunc(series.listSenders(), func(sender senderState) bool {
		return !slices.ContainsFunc(page.pauses.selectRange(noTime, timestamp+series.getInterval()), func(known pause) bool {
			isOfSender := known.sender == sender.id || sender.id == SeveralSenders && known.sender != sample.Sender
			return isOfSender && known.resumeTime > timestamp && known.bits.has(position)
		})
	})
}

// encode appends: count (markerTime resumeTime sender:4 bits:16)*.
func (l pauseList) encode(encoder *wire.Encoder) {
	encoder.Count(len(l))
	for _, known := range l {
		encoder.Varint(known.markerTime)
		encoder.Varint(known.resumeTime)
		senderPositions{known.sender, known.bits}.encode(encoder)
	}
}

func decodePauses(decoder *wire.Decoder) (list pauseList) {
	for range decoder.Count() {
		markerTime, resumeTime, group := decoder.Varint(), decoder.Varint(), decodeSenderPositions(decoder)
		list = append(list, pause{markerTime, resumeTime, group.sender, group.bits})
	}
	return list
}
