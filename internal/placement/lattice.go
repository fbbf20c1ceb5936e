package placement

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
)

const (
	// maxNeighbors bounds the summaries of one neighborhood that every need in it
	// is tested against, and maxUnions the groupings that the planner adds to it.
	maxNeighbors = 48
	maxUnions    = 6
)

// vertex is a summary that queries need, or from which a need can be derived.
type vertex struct {
	summary     compiler.Summary
	fingerprint compiler.Fingerprint
	family      compiler.Fingerprint
	// metrics joins the metric names. Summaries with equal ones share a scan.
	metrics string
	// shape is equal for summaries that differ only in their windows, and so in size.
	shape string
	// expressionShape is equal for summaries that differ only in their windows and groupings.
	expressionShape string
	// window is the longest window of the local expression.
	window   time.Duration
	isPinned bool
	// hasLocalGroups reports that no group spans partitions.
	hasLocalGroups bool

	// sources is nil until the summary is a need. It starts with the vertex itself.
	sources []source
	// lifted is the source that serves the most other needs, if wide summaries can unite its grouping.
	lifted *vertex
	// lastGrids has the grid of the newest request, by pane width.
	lastGrids map[int64]grid
	// size is from the newest rebuild or owner's report.
	size size
	// countedSeries is a reading node's estimate from its index, or 0.
	countedSeries int
	usedAt        time.Time
}

// source is a summary from which a need can be derived.
type source struct {
	*vertex
	derivation compiler.Derivation
}

// neighborhood holds the summaries with one local expression, thresholds aside,
// and the needs that have one of them as a source. Roll-ups stay within it.
type neighborhood struct {
	members, needs []*vertex
	unionCount     int
}

// lattice records which summary can be derived from which.
type lattice struct {
	partitionLabel string
	vertices       map[compiler.Fingerprint]*vertex
	neighborhoods  map[string]*neighborhood
}

func newLattice(partitionLabel string) *lattice {
	return &lattice{partitionLabel: partitionLabel, vertices: map[compiler.Fingerprint]*vertex{}, neighborhoods: map[string]*neighborhood{}}
}

var windowPattern = regexp.MustCompile(`\[[0-9][0-9a-z]*\]`)

func getShape(summary compiler.Summary) string {
	return windowPattern.ReplaceAllString(summary.String(), "[]")
}

// getVertex returns the vertex of a summary, which it adds if necessary.
func (l *lattice) getVertex(summary compiler.Summary, now time.Time) *vertex {
	fingerprint := summary.Fingerprint()
	if existing := l.vertices[fingerprint]; existing != nil {
		existing.usedAt = now
		return existing
	}
	v := &vertex{
		summary: summary, fingerprint: fingerprint, family: summary.Family(), usedAt: now,
		shape: getShape(summary), window: findLongestWindow(summary),
	}
	_, v.isPinned = summary.PinnedValues(l.partitionLabel)
	v.expressionShape = getShape(compiler.Summary{Local: summary.Local, Merge: summary.Merge, K: summary.K})
	v.hasLocalGroups = v.isPinned || summary.Merge == compiler.MergeRows || slices.Contains(summary.Grouping, l.partitionLabel) != summary.Without
	v.metrics = strings.Join(summary.MetricNames(), ",")
	l.vertices[fingerprint] = v
	if neighbors := l.getNeighborhood(v); len(neighbors.members) < maxNeighbors {
		neighbors.addMember(v)
	}
	return v
}

// getSharedVertex is getVertex for a summary that all needs of its neighborhood
// are tested against, even if the neighborhood is full.
func (l *lattice) getSharedVertex(summary compiler.Summary, now time.Time) *vertex {
	v := l.getVertex(summary, now)
	if neighbors := l.getNeighborhood(v); !slices.Contains(neighbors.members, v) {
		neighbors.addMember(v)
	}
	return v
}

func (n *neighborhood) addMember(v *vertex) {
	n.members = append(n.members, v)
	for _, need := range n.needs {
		need.addSource(v)
	}
}

func findLongestWindow(summary compiler.Summary) (window time.Duration) {
	if tree, err := summary.ParseLocal(); err == nil {
		parser.Inspect(tree, func(node parser.Node, _ []parser.Node) error {
			if selector, ok := node.(*parser.MatrixSelector); ok {
				window = max(window, selector.Range)
			}
			return nil
		})
	}
	return window
}

func (l *lattice) getNeighborhood(v *vertex) *neighborhood {
	key := v.summary.Local
	if v.summary.Merge == compiler.MergeRows && !v.isPinned {
		key = v.family.String()
	}
	if l.neighborhoods[key] == nil {
		l.neighborhoods[key] = &neighborhood{}
	}
	return l.neighborhoods[key]
}

// getNeed returns the vertex of a summary that queries read, with its sources.
func (l *lattice) getNeed(summary compiler.Summary, now time.Time) *vertex {
	need := l.getVertex(summary, now)
	if need.sources != nil {
		return need
	}
	var joined []*neighborhood
	maxGenerality := -1
	for _, candidate := range compiler.Candidates(summary) {
		proposed := l.getVertex(candidate, now)
		need.addSource(proposed)
		derivation := need.findSource(proposed).derivation
		if generality := len(derivation.Filter) + derivation.Panes; generality > maxGenerality && !need.isPinned && l.isUnitable(candidate) {
			need.lifted, maxGenerality = proposed, generality
		}
		// A one-instance need that another grouping of the whole fleet could serve is
		// no reason to maintain that, and such needs are the most numerous.
		neighbors := l.getNeighborhood(proposed)
		if slices.Contains(joined, neighbors) || need.isPinned && !proposed.isPinned {
			continue
		}
		joined, neighbors.needs = append(joined, neighbors), append(neighbors.needs, need)
		for _, member := range neighbors.members {
			need.addSource(member)
		}
		l.addUnion(neighbors, proposed, now)
	}
	return need
}

func (l *lattice) isUnitable(summary compiler.Summary) bool {
	return summary.Merge != compiler.MergeRows && !summary.Without && !slices.Contains(summary.Grouping, l.partitionLabel)
}

// addUnion proposes a grouping that rolls up to both v and a neighbor.
func (l *lattice) addUnion(neighbors *neighborhood, v *vertex, now time.Time) {
	for _, member := range neighbors.members {
		if neighbors.unionCount == maxUnions || v.isPinned || v.summary.Merge == compiler.MergeRows {
			return
		}
		united, ok := compiler.UniteGroupings(v.summary, member.summary)
		if ok && !slices.Contains(united.Grouping, l.partitionLabel) && l.vertices[united.Fingerprint()] == nil {
			neighbors.unionCount++
			l.getVertex(united, now)
			return
		}
	}
}

func (v *vertex) addSource(from *vertex) {
	if from.family != v.family || slices.ContainsFunc(v.sources, func(s source) bool { return s.vertex == from }) {
		return
	}
	if derivation, ok := compiler.Derive(v.summary, from.summary); ok {
		v.sources = append(v.sources, source{from, derivation})
	}
}

// removeUnused removes the vertices that were last used before cutoff, unless a
// need that was used since then derives from them.
func (l *lattice) removeUnused(cutoff time.Time) {
	isKept := map[*vertex]bool{}
	for _, v := range l.vertices {
		if v.usedAt.Before(cutoff) {
			v.sources, v.lifted = nil, nil
			continue
		}
		isKept[v] = true
		for _, from := range v.sources {
			isKept[from.vertex] = true
		}
	}
	for fingerprint, v := range l.vertices {
		if !isKept[v] {
			delete(l.vertices, fingerprint)
		}
	}
	for key, neighbors := range l.neighborhoods {
		neighbors.members = slices.DeleteFunc(neighbors.members, func(v *vertex) bool { return !isKept[v] })
		neighbors.needs = slices.DeleteFunc(neighbors.needs, func(v *vertex) bool { return v.sources == nil })
		if len(neighbors.members)+len(neighbors.needs) == 0 {
			delete(l.neighborhoods, key)
		}
	}
}

// findSource returns the source of need v whose vertex is from.
func (v *vertex) findSource(from *vertex) source {
	if index := slices.IndexFunc(v.sources, func(s source) bool { return s.vertex == from }); index >= 0 {
		return v.sources[index]
	}
	return source{vertex: from}
}
