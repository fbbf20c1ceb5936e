package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"panedb/internal/wire"
)

// A third document has the sizes of the largest summaries, so that a new
// coordinator can price the plan that it inherits. It is only a hint.
//
//	document = version uint64(XXH3 of body) body
//	body     = s2(uvarint(n) n*(string(shape) varint(series) varint(groups)))
const (
	sizesDocumentKey = "placement/sizes"
	// sizesInterval is the least time between two writes.
	sizesInterval  = time.Minute
	maxStoredSizes = 2048
)

// collectSizes returns the sizes of the probed and the maintained summaries, by shape.
func (p *planner) collectSizes() map[string]size {
	sizes := map[string]size{}
	for shape, probed := range p.probes {
		if probed.isKnown() && probed.failure == "" {
			sizes[shape] = probed.size
		}
	}
	for _, e := range p.entries {
		if e.size.measuredAt.After(sizes[e.shape].measuredAt) {
			sizes[e.shape] = e.size
		}
	}
	return sizes
}

// restoreSizes treats sizes as probes that ran at the start of this planner.
func (p *planner) restoreSizes(sizes map[string]size) {
	for shape, restored := range sizes {
		restored.measuredAt = p.startedAt
		p.probes[shape] = probe{size: restored, retryAt: p.startedAt.Add(probeLifetime)}
	}
}

func encodeSizes(sizes map[string]size) []byte {
	shapes := slices.SortedFunc(maps.Keys(sizes), func(a, b string) int {
		return cmp.Or(sizes[b].seriesCount-sizes[a].seriesCount, cmp.Compare(a, b))
	})
	shapes = shapes[:min(len(shapes), maxStoredSizes)]
	var content wire.Encoder
	content.Count(len(shapes))
	for _, shape := range shapes {
		content.Text(shape)
		encodeVarints(&content, int64(sizes[shape].seriesCount), int64(sizes[shape].groupCount))
	}
	return sealDocument(content.Bytes)
}

func decodeSizes(data []byte) (map[string]size, error) {
	if len(data) == 0 {
		return nil, nil
	}
	content, _, err := openDocument(data)
	if err != nil {
		return nil, err
	}
	d, sizes := wire.NewDecoder(content), map[string]size{}
	for count := d.Count(); count > 0 && d.Err() == nil; count-- {
		shape := d.Text()
		sizes[shape] = size{seriesCount: max(int(d.Varint()), 0), groupCount: max(int(d.Varint()), 0)}
	}
	if err = d.Finish(); err != nil {
		return nil, err
	}
	return sizes, nil
}

// hasNewSizes reports that a size is missing from stored, or has doubled or halved.
func hasNewSizes(sizes, stored map[string]size) bool {
	isNear := func(a, b int) bool { return a <= 2*b && b <= 2*a }
	for shape, current := range sizes {
		if old, isStored := stored[shape]; !isStored || !isNear(old.seriesCount, current.seriesCount) || !isNear(old.groupCount, current.groupCount) {
			return true
		}
	}
	return false
}
