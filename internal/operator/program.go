package operator

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/operator/dictionary"
	"panedb/internal/operator/local"
	"panedb/internal/operator/window"
)

// program is the expressions of one family, with equal parts merged. Its
// elements refer to each other by index.
type program struct {
	stage
	shapes []programShape
	// slotCount bounds programShape.slot.
	slotCount int

	// separateLookaheads gives each lookahead a source, which has only the series that need it.
	separateLookaheads bool
	bases              local.BaseSet
	shapeIndexes       map[local.Identity]int
}

// stage is the nodes that are evaluated at the same steps: those of the family, or of one subquery.
type stage struct {
	nodes       []programNode
	sources     []source
	columns     []column
	nodeIndexes map[local.Identity]int
}

type programNode struct {
	*local.Node
	inputIndexes [2]int
	shapeIndex   int
	columnIndex  int    // for a leaf
	nested       *stage // holds the input of a subquery
	// isShared is set if the result must outlive the job that computes it.
	isShared bool
}

type programShape struct {
	*local.Shape
	inputIndexes [2]int
	slot         int
	filter       []*labels.Matcher      // for a selector: what the family's bases leave to check
	dictionary   *dictionary.Dictionary // for a group or a result
	// isNew says that no cached shard has a binding of the shape yet.
	isNew bool
}

// sourceKey identifies the leaves that share a scan.
type sourceKey struct {
	name     string
	selector local.Identity // only if there is no single name
	offset   int64
	// lookahead is set only if the program has separateLookaheads.
	lookahead window.LookaheadKey
}

// source is one scan. It reads the series of any of its selectors.
type source struct {
	key       sourceKey
	selectors []int
	columns   []int
	rollupFit *window.RollupFit
}

// column is one window function over the series of a source.
type column struct {
	spec        window.Spec
	isUnrounded bool
	sourceIndex int
	selectors   []int
}

func newProgram(bases local.BaseSet, separateLookaheads bool) *program {
	return &program{bases: bases, separateLookaheads: separateLookaheads, stage: stage{nodeIndexes: map[local.Identity]int{}}, shapeIndexes: map[local.Identity]int{}}
}

func (p *program) addShape(s *local.Shape) int {
	if index, found := p.shapeIndexes[s.ID]; found {
		return index
	}
	added := programShape{Shape: s}
	for i, input := range s.Inputs {
		added.inputIndexes[i] = p.addShape(input)
	}
	switch s.Kind {
	case local.SelectShape:
		added.filter = p.bases.RemoveImplied(s.Matchers)
	case local.GroupShape, local.ResultShape:
		added.dictionary = &dictionary.Dictionary{}
	}
	added.slot = len(p.shapes)
	p.shapes, p.shapeIndexes[s.ID], p.slotCount = append(p.shapes, added), added.slot, added.slot+1
	return added.slot
}

func (p *program) addNode(target *stage, n *local.Node) int {
	if index, found := target.nodeIndexes[n.ID]; found {
		target.markShared(index)
		return index
	}
	added := programNode{Node: n, shapeIndex: p.addShape(n.Shape)}
	if n.Kind == local.SubqueryNode {
		added.nested = &stage{nodeIndexes: map[local.Identity]int{}}
	}
	for i, input := range n.Inputs {
		added.inputIndexes[i] = p.addNode(cmp.Or(added.nested, target), input)
	}
	if n.Kind == local.LeafNode {
		added.columnIndex = target.addColumn(n, added.shapeIndex, p.separateLookaheads)
	}
	target.nodeIndexes[n.ID] = len(target.nodes)
	target.nodes = append(target.nodes, added)
	return len(target.nodes) - 1
}

// markShared also marks the input of a relabeling, whose result may be its input.
func (g *stage) markShared(index int) {
	n := &g.nodes[index]
	n.isShared = true
	if n.Kind == local.RelabelNode {
		g.markShared(n.inputIndexes[0])
	}
}

func appendDistinct(indexes []int, index int) []int {
	if slices.Contains(indexes, index) {
		return indexes
	}
	return append(indexes, index)
}

func (g *stage) addColumn(leaf *local.Node, selector int, separateLookaheads bool) int {
	key := sourceKey{name: leaf.Shape.Name, offset: leaf.Window.Offset}
	if leaf.Shape.HasMixedNames {
		key.selector = leaf.Shape.ID
	}
	if separateLookaheads {
		key.lookahead = leaf.Window.GetLookaheadKey()
	}
	sourceIndex := slices.IndexFunc(g.sources, func(s source) bool { return s.key == key })
	if sourceIndex < 0 {
		sourceIndex = len(g.sources)
		g.sources = append(g.sources, source{key: key, rollupFit: new(window.RollupFit)})
	}
	s := &g.sources[sourceIndex]
	position := slices.IndexFunc(s.columns, func(index int) bool { return g.columns[index].spec == leaf.Window })
	if position < 0 {
		position = len(s.columns)
		s.columns = append(s.columns, len(g.columns))
		g.columns = append(g.columns, column{spec: leaf.Window, sourceIndex: sourceIndex})
	}
	c := &g.columns[s.columns[position]]
	c.isUnrounded = c.isUnrounded || leaf.IsUnrounded
	c.selectors, s.selectors = appendDistinct(c.selectors, selector), appendDistinct(s.selectors, selector)
	return s.columns[position]
}
