package ruleset

import (
	"context"
	"slices"

	"panedb/internal/topology"
)

// trimInitialHistory follows prepareToReplace. It starts each new recorded name after the last sample that a client has written under
// it, as a Prometheus with the same rule has. Earlier points would count twice, and would change the answers for past times.
func (l *Loader) trimInitialHistory(ctx context.Context, next *Document, current *Set, published topology.Published) {
	isNew := func(d Definition) bool {
		return d.IsRecording && current.Recordings[d.Name] == nil && d.Since < published.Watermark
	}
	var names []string
	for _, definition := range next.Rules {
		if isNew(definition) {
			names = append(names, definition.Name)
		}
	}
	if len(names) == 0 {
		return
	}
	lastTimes := l.config.FindLastSampleTimes(ctx, published, slices.Compact(slices.Sorted(slices.Values(names))))
	for i := range next.Rules {
		if definition := &next.Rules[i]; isNew(*definition) {
			definition.Since = max(definition.Since, lastTimes[definition.Name])
		}
	}
}
