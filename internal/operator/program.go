package operator

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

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
	bases              baseSet
	shapeIndexes       map[identity]int
}

// stage is the nodes that are evaluated at the same steps: those of the family, or of one subquery.
type stage struct {
	nodes       []programNode
	sources     []source
	columns     []column
	nodeIndexes map[identity]int
}

type programNode struct {
	*node
	inputIndexes [2]int
	shapeIndex   int
	columnIndex  int    // for a leaf
	nested       *stage // holds the input of a subquery
	// isShared is set if the result must outlive the job that computes it.
	isShared bool
}

type programShape struct {
	*shape
	inputIndexes [2]int
	slot         int
	filter       []*labels.Matcher // for a selector: what the family's bases leave to check
	dictionary   *dictionary       // for a group or a result
	// isNew says that no cached shard has a binding of the shape yet.
	isNew bool
}

// sourceKey identifies the leaves that share a scan.
type sourceKey struct {
	name     string
	selector identity // only if there is no single name
	offset   int64
	// lookahead is set only if the program has separateLookaheads.
	lookahead window.LookaheadKey
}

// source is one scan. It reads the series of any of its selectors.
type source struct {
	key       sourceKey
	selectors []int
	columns   []int
}

// column is one window function over the series of a source.
type column struct {
	spec        window.Spec
	isUnrounded bool
	sourceIndex int
	selectors   []int
}

func newProgram(bases baseSet, separateLookaheads bool) *program {
	return &program{bases: bases, separateLookaheads: separateLookaheads, stage: stage{nodeIndexes: map[identity]int{}}, shapeIndexes: map[identity]int{}}
}

func (p *program) addShape(s *shape) int {
	if index, found := p.shapeIndexes[s.id]; found {
		return index
	}
	added := programShape{shape: s}
	for i, input := range s.inputs {
		added.inputIndexes[i] = p.addShape(input)
	}
	switch s.kind {
	case selectShape:
		added.filter = p.bases.removeImplied(s.matchers)
	case groupShape, resultShape:
		added.dictionary = &dictionary{}
	}
	added.slot = len(p.shapes)
	p.shapes, p.shapeIndexes[s.id], p.slotCount = append(p.shapes, added), added.slot, added.slot+1
	return added.slot
}

func (p *program) addNode(target *stage, n *node) int {
	if index, found := target.nodeIndexes[n.id]; found {
		target.markShared(index)
		return index
	}
	added := programNode{node: n, shapeIndex: p.addShape(n.shape)}
	if n.kind == subqueryNode {
		added.nested = &stage{nodeIndexes: map[identity]int{}}
	}
	for i, input := range n.inputs {
		added.inputIndexes[i] = p.addNode(cmp.Or(added.nested, target), input)
	}
	if n.kind == leafNode {
		added.columnIndex = target.addColumn(n, added.shapeIndex, p.separateLookaheads)
	}
	target.nodeIndexes[n.id] = len(target.nodes)
	target.nodes = append(target.nodes, added)
	return len(target.nodes) - 1
}

// markShared also marks the input of a relabeling, whose result may be its input.
func (g *stage) markShared(index int) {
	n := &g.nodes[index]
	n.isShared = true
	if n.kind == relabelNode {
		g.markShared(n.inputIndexes[0])
	}
}

func appendDistinct(indexes []int, index int) []int {
	if slices.Contains(indexes, index) {
		return indexes
	}
	return append(indexes, index)
}

func (g *stage) addColumn(leaf *node, selector int, separateLookaheads bool) int {
	key := sourceKey{name: leaf.shape.name, offset: leaf.window.Offset}
	if leaf.shape.hasMixedNames {
		key.selector = leaf.shape.id
	}
	if separateLookaheads {
		key.lookahead = leaf.window.GetLookaheadKey()
	}
	sourceIndex := slices.IndexFunc(g.sources, func(s source) bool { return s.key == key })
	if sourceIndex < 0 {
		sourceIndex = len(g.sources)
		g.sources = append(g.sources, source{key: key})
	}
	s := &g.sources[sourceIndex]
	position := slices.IndexFunc(s.columns, func(index int) bool { return g.columns[index].spec == leaf.window })
	if position < 0 {
		position = len(s.columns)
		s.columns = append(s.columns, len(g.columns))
		g.columns = append(g.columns, column{spec: leaf.window, sourceIndex: sourceIndex})
	}
	c := &g.columns[s.columns[position]]
	c.isUnrounded = c.isUnrounded || leaf.isUnrounded
	c.selectors, s.selectors = appendDistinct(c.selectors, selector), appendDistinct(s.selectors, selector)
	return s.columns[position]
}
