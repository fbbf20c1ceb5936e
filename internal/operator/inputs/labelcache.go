package inputs

import (
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store/runs"
	"panedb/internal/work"
)

// labelCache holds the projected labels of the series that were last asked for. A hole is reported
// at every pane of the lateness window, and reading its labels costs more than the rest of that.
type labelCache struct {
	projection Projection
	// parts ascends by ID.
	parts      []labeledRun
	labelBytes int
	// watermark is that of the last use.
	watermark int64
}

// labeledRun is consecutive series with equal projected labels.
type labeledRun struct {
	runs.Run
	labels labels.Labels
}

func (l labeledRun) getRun() runs.Run { return l.Run }

func (c *labelCache) measureBytes() int {
	return cap(c.parts)*int(unsafe.Sizeof(labeledRun{})) + c.labelBytes
}

// getLabelCache also drops the caches that the lateness window has not used.
func (u *update) getLabelCache(projection Projection) *labelCache {
	u.labelCaches = slices.DeleteFunc(u.labelCaches, func(cache *labelCache) bool { return cache.watermark < u.request.Window.MinTime })
	index := slices.IndexFunc(u.labelCaches, func(cache *labelCache) bool { return cache.projection.equal(projection) })
	if index < 0 {
		index, u.labelCaches = len(u.labelCaches), append(u.labelCaches, &labelCache{projection: projection})
	}
	u.labelCaches[index].watermark = u.epoch.Watermark
	return u.labelCaches[index]
}

// loadLabels makes cache hold ids, and drops the parts without any of those.
func (u *update) loadLabels(cache *labelCache, ids runs.List) {
	cached, remaining := make(runs.List, 0, len(cache.parts)), ids
	cache.parts = slices.DeleteFunc(cache.parts, func(part labeledRun) bool {
		for len(remaining) > 0 && remaining[0].End <= part.Start {
			remaining = remaining[1:]
		}
		if len(remaining) > 0 && remaining[0].Start < part.End {
			cached = cached.AppendRun(part.Run)
			return false
		}
		cache.labelBytes -= int(part.labels.ByteSize())
		return true
	})
	missing, first := runs.Subtract(ids, cached).Expand(), len(cache.parts)
	cache.projection.visitSeries(u.reader, missing, func(position int, projected labels.Labels) {
		if last, id := len(cache.parts)-1, missing[position]; last >= first && cache.parts[last].End == id && cache.parts[last].labels == projected {
			cache.parts[last].End++
		} else {
			cache.parts = append(cache.parts, labeledRun{runs.Run{Start: id, End: id + 1}, projected})
			cache.labelBytes += int(projected.ByteSize())
		}
	})
	u.counts[work.SeriesBound] += int64(len(missing))
	sortRuns(cache.parts)
}

// visitMembers divides the selected members, which ascend by ID, into runs of series with equal projected labels.
func (u *update) visitMembers(cache *labelCache, members []member, isSelected func(*member) bool, visit func(part member, projected labels.Labels)) {
	var selected []*member
	var ids runs.List
	for i := range members {
		if !isSelected(&members[i]) {
			continue
		} else if selected == nil {
			selected, ids = make([]*member, 0, len(members)-i), make(runs.List, 0, len(members)-i)
		}
		selected, ids = append(selected, &members[i]), ids.AppendRun(members[i].Run)
	}
	u.loadLabels(cache, ids)
	parts := cache.parts
	for _, whole := range selected {
		for part := *whole; part.Start < whole.End; part.Start, part.End = part.End, whole.End {
			projected := seekRun(&parts, part.Start, &part.End).labels
			visit(part, projected)
		}
	}
}
