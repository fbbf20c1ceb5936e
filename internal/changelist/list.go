// Package changelist records which settled samples have changed at which epochs. It alone decides
// whether a cached result of settled samples is still valid.
//
// # Contract
//
// A List from some epoch has every import, deletion, forced recovery and settled late sample up to
// that epoch. It is bounded: on overflow it widens entries, so it may report a change that
// did not happen, but never omits one. Retention is not a change; its cutoff is compared separately.
package changelist

import (
	"cmp"
	"math"
	"slices"

	"panedb/internal/wire"
)

// MinTime and MaxTime bound all times of a List. They leave room to add a window or an offset.
const MinTime, MaxTime = math.MinInt64 / 2, math.MaxInt64 / 2

// MaxLength bounds the result of List.Add.
const MaxLength = 12

// Change is a modification of the samples in an inclusive time range.
type Change struct {
	// The first epoch that shows the change has a number from FirstEpoch through LastEpoch.
	FirstEpoch, LastEpoch uint64
	MinTime, MaxTime      int64
	// IsRewrite marks an import, a deletion or a loss. Unlike late samples, those give no corrections.
	IsRewrite bool
}

// NewUnknownChange returns a change of any time, at any epoch through lastEpoch.
func NewUnknownChange(lastEpoch uint64) Change {
	return Change{LastEpoch: lastEpoch, MinTime: MinTime, MaxTime: MaxTime}
}

// Unite returns the smallest change that includes c and other.
func (c Change) Unite(other Change) Change {
	return Change{
		min(c.FirstEpoch, other.FirstEpoch), max(c.LastEpoch, other.LastEpoch),
		min(c.MinTime, other.MinTime), max(c.MaxTime, other.MaxTime), c.IsRewrite || other.IsRewrite,
	}
}

// List is immutable, and ascends strictly by LastEpoch.
type List []Change

// Add returns the union of l and changes, within MaxLength.
func (l List) Add(changes ...Change) List { return l.addWithin(MaxLength, changes) }

func (l List) addWithin(maxLength int, changes []Change) List {
	if len(changes) == 0 || slices.Equal(l, changes) {
		return l
	}
	sorted := slices.Concat(l, changes)
	slices.SortFunc(sorted, func(a, b Change) int { return cmp.Compare(a.LastEpoch, b.LastEpoch) })
	united := sorted[:0]
	for _, change := range sorted {
		change.MinTime, change.MaxTime = min(max(change.MinTime, MinTime), MaxTime), min(max(change.MaxTime, MinTime), MaxTime)
		if last := len(united) - 1; last >= 0 && united[last].LastEpoch == change.LastEpoch {
			united[last] = united[last].Unite(change)
		} else {
			united = append(united, change)
		}
	}
	for len(united) > maxLength {
		index := united.findClosestPair()
		united = slices.Replace(united, index, index+2, united[index].Unite(united[index+1]))
	}
	return united
}

// findClosestPair returns the index of the two neighbors that span the fewest epochs for their age. The spans
// then grow geometrically, so a result is blamed only for changes that are about as old as itself.
func (l List) findClosestPair() (best int) {
	bestRatio, startEpoch := math.Inf(1), uint64(0)
	for index := range len(l) - 1 {
		endEpoch := l[index+1].LastEpoch
		if ratio := float64(endEpoch-startEpoch) / float64(l.GetLastEpoch()-endEpoch); ratio < bestRatio {
			best, bestRatio = index, ratio
		}
		startEpoch = l[index].LastEpoch
	}
	return best
}

// GetLastEpoch returns the number of the first epoch that shows all changes, or 0.
func (l List) GetLastEpoch() uint64 {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].LastEpoch
}

// GetRewriteEpoch is GetLastEpoch for the rewrites.
func (l List) GetRewriteEpoch() uint64 {
	for _, change := range slices.Backward(l) {
		if change.IsRewrite {
			return change.LastEpoch
		}
	}
	return 0
}

// SelectThrough returns the list as of the epoch with that number.
func (l List) SelectThrough(epoch uint64) List {
	count := len(l) - len(l.SelectAfter(epoch))
	var clamped []Change
	for _, change := range l[count:] {
		if change.LastEpoch = epoch; change.FirstEpoch <= epoch {
			clamped = append(clamped, change)
		}
	}
	return l[:count].addWithin(len(l), clamped)
}

// SelectAfter returns the changes that the epoch with that number may not show.
func (l List) SelectAfter(epoch uint64) List {
	index := len(l)
	for index > 0 && l[index-1].LastEpoch > epoch {
		index--
	}
	return l[index:]
}

// HasChange reports whether a time from minTime through maxTime may differ between
// the epochs with the numbers from and to. It requires from <= to, and a list from to or later.
func (l List) HasChange(from, to uint64, minTime, maxTime int64) bool {
	return from != to && slices.ContainsFunc(l.SelectAfter(from), func(change Change) bool {
		return change.FirstEpoch <= to && change.MinTime <= maxTime && change.MaxTime >= minTime
	})
}

// ConvertToSteps returns the changes of the steps that read samples from minAge to maxAge milliseconds before them.
func (l List) ConvertToSteps(minAge, maxAge int64) List {
	converted := slices.Clone(l)
	for i, change := range l {
		converted[i].MinTime, converted[i].MaxTime = change.MinTime+minAge, change.MaxTime+maxAge
	}
	return converted
}

// Encode appends the list.
//
//	list = uvarint(n) n*( uvarint(first epoch) uvarint(last epoch) varint(min time) varint(max time) bool(rewrite) )
func (l List) Encode(encoder *wire.Encoder) {
	wire.EncodeList(encoder, l, func(encoder *wire.Encoder, change Change) {
		encoder.Uvarint(change.FirstEpoch)
		encoder.Uvarint(change.LastEpoch)
		encoder.Varint(change.MinTime)
		encoder.Varint(change.MaxTime)
		encoder.Bool(change.IsRewrite)
	})
}

// DecodeList reads what List.Encode wrote.
func DecodeList(decoder *wire.Decoder) List {
	return wire.DecodeList(decoder, func(decoder *wire.Decoder) Change {
		return Change{decoder.Uvarint(), decoder.Uvarint(), decoder.Varint(), decoder.Varint(), decoder.Bool()}
	})
}
