package graph

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"panedb/internal/labelset"
	"panedb/internal/panics"
	"panedb/internal/topology"
)

// Once half of a source's rows have ended, a copy without them replaces it. Its operators must
// then bind all rows again, so they do that beforehand, while requests still use the old source.
// The other sources of its answers are compacted with it if a quarter of their rows have ended.
const (
	maxEndedShare, maxRelatedEndedShare = 0.5, 0.25
	// minEndedRowCount keeps small sources from being renumbered.
	minEndedRowCount = 256
)

// startCompaction runs in the background, if the graph may start goroutines.
func (g *Graph) startCompaction(ctx context.Context, nodes []*node, watermark int64) {
	if !g.compacting.TryLock() {
		return
	}
	compact := func(ctx context.Context) {
		defer g.compacting.Unlock()
		for _, member := range nodes {
			if ctx.Err() == nil && member.hasEndedRows(maxEndedShare) {
				_ = panics.Catch(func() error { return g.compactSources(ctx, member, watermark) }) // The old sources stay.
			}
		}
	}
	isStarted := g.startTask(compact)
	if !isStarted {
		compact(ctx)
	}
}

func (g *Graph) compactSources(ctx context.Context, first *node, watermark int64) error {
	replacements := map[*node]*source{}
	for _, user := range g.listUsers(func(member *node) bool { return member == first }) {
		for _, member := range user.nodes {
			if replacements[member] == nil && member.hasEndedRows(maxRelatedEndedShare) {
				replacements[member] = member.source.Load().copyLiveRows()
			}
		}
	}
	for _, user := range g.listUsers(func(member *node) bool { return replacements[member] != nil }) {
		_ = g.prepareOperators(ctx, user, replacements, watermark) // The next request binds them instead.
	}
	for member, replacement := range replacements {
		member.source.Store(replacement)
		member.bytes.Store(replacement.measureBytes())
	}
	return ctx.Err()
}

// listUsers returns the answers that have a selected node, with their last requests.
func (g *Graph) listUsers(isSelected func(*node) bool) (users []pendingAnswer) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, current := range g.answers {
		if slices.ContainsFunc(current.nodes, isSelected) {
			users = append(users, pendingAnswer{current, current.nodes, current.lastRequest})
		}
	}
	return users
}

// prepareOperators evaluates the unsettled steps of an answer on the columns that its sources
// hold, of whatever epochs, and discards the result.
func (g *Graph) prepareOperators(ctx context.Context, user pendingAnswer, replacements map[*node]*source, watermark int64) error {
	r := &Refresh{graph: g, request: user.request, tables: map[tableKey]table{}}
	root, steps := user.nodes[len(user.nodes)-1], user.request.Steps
	request := r.getStepRequest(min(steps.CountThrough(topology.GetSettledTime(watermark)), steps.Count-1), steps.Count)
	r.listSources(root, request)
	for _, read := range r.reads {
		read.source = cmp.Or(replacements[read.node], read.source)
		read.source.mutex.Lock()
		read.findVersions(math.MaxUint64)
		read.rows = read.source.getRowView()
		read.source.mutex.Unlock()
		for index, version := range read.versions {
			read.versions[index].column = cmp.Or(version.column, emptyColumn)
		}
	}
	_, err := r.evaluateNode(ctx, root, request)
	return err
}

// hasEndedRows reports whether n is a source in which that share of the rows has no point.
func (n *node) hasEndedRows(share float64) bool {
	s := n.source.Load()
	if s == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maxLiveCount := int((1-share)*float64(s.rows.GetView().RowCount())) - minEndedRowCount/2
	return findPresentRows([]*column{s.latest}).countRows() <= maxLiveCount && s.findLiveRows().countRows() <= maxLiveCount
}

// findLiveRows requires the mutex.
func (s *source) findLiveRows() rowMask {
	columns := []*column{s.latest}
	for _, step := range s.steps {
		columns = append(columns, step.versions[0].column)
	}
	return findPresentRows(columns)
}

func (s *source) copyLiveRows() *source {
	compacted := newSource()
	s.mutex.Lock()
	oldRows, liveRows := s.rows.GetView(), slices.Collect(s.findLiveRows().iterateRows)
	for time, step := range s.steps {
		compacted.steps[time] = &sourceStep{[2]columnVersion{step.versions[0]}, step.expiry, step.bytes}
	}
	s.mutex.Unlock()

	compacted.rows.Update(func(writer *labelset.Writer) {
		writer.Reserve(len(liveRows))
		for _, row := range liveRows {
			writer.Append(oldRows.GetSet(row))
		}
	})
	for _, time := range slices.Sorted(maps.Keys(compacted.steps)) {
		step := compacted.steps[time]
		compacted.latest = gatherRows(step.versions[0].column, liveRows, compacted.latest)
		step.versions[0].column, step.bytes = compacted.latest, min(step.bytes, compacted.latest.measureBytes())
	}
	return compacted
}

// gatherRows returns a column of some rows of input, which shares values with similar.
func gatherRows(input *column, rows []int32, similar *column) *column {
	output := newColumnWriter(emptyColumn)
	output.reservePages(countPages(len(rows)))
	for index := range countPages(len(rows)) {
		points := make([]float64, 0, pageLength)
		for _, row := range getPageElements(rows, index) {
			points = append(points, input.getPoint(row))
		}
		output.setPoints(index, points, [2]page{similar.getPage(index)})
	}
	return output.finishColumn(similar)
}
