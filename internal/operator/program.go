package operator

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/operator/window"
)

// program is the expressions of one family, with equal parts merged. Its
// elements refer to each other by index.
type program struct {
	nodes   []programNode
	shapes  []programShape
	sources []source
	columns []column
	// slotCount bounds programShape.slot.
	slotCount int

	// separateLookaheads gives each lookahead a source, which has only the series that need it.
	separateLookaheads        bool
	bases                     baseSet
	nodeIndexes, shapeIndexes map[identity]int
}

type programNode struct {
	*node
	inputIndexes [2]int
	shapeIndex   int
	columnIndex  int // for a leaf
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
	return &program{bases: bases, separateLookaheads: separateLookaheads, nodeIndexes: map[identity]int{}, shapeIndexes: map[identity]int{}}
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

func (p *program) addNode(n *node) int {
	if index, found := p.nodeIndexes[n.id]; found {
		p.markShared(index)
		return index
	}
	added := programNode{node: n, shapeIndex: p.addShape(n.shape)}
	for i, input := range n.inputs {
		added.inputIndexes[i] = p.addNode(input)
	}
	if n.kind == leafNode {
		added.columnIndex = p.addColumn(n, added.shapeIndex)
	}
	p.nodeIndexes[n.id] = len(p.nodes)
	p.nodes = append(p.nodes, added)
	return len(p.nodes) - 1
}

// markShared also marks the input of a relabeling, whose result may be its input.
func (p *program) markShared(index int) {
	n := &p.nodes[index]
	n.isShared = true
	if n.kind == relabelNode {
		p.markShared(n.inputIndexes[0])
	}
}

func appendDistinct(indexes []int, index int) []int {
	if slices.Contains(indexes, index) {
		return indexes
	}
	return append(indexes, index)
}

func (p *program) addColumn(leaf *node, selector int) int {
	key := sourceKey{name: leaf.shape.name, offset: leaf.window.Offset}
	if leaf.shape.hasMixedNames {
		key.selector = leaf.shape.id
	}
	if p.separateLookaheads {
		key.lookahead = leaf.window.GetLookaheadKey()
	}
	sourceIndex := slices.IndexFunc(p.sources, func(s source) bool { return s.key == key })
	if sourceIndex < 0 {
		sourceIndex = len(p.sources)
		p.sources = append(p.sources, source{key: key})
	}
	s := &p.sources[sourceIndex]
	position := slices.IndexFunc(s.columns, func(index int) bool { return p.columns[index].spec == leaf.window })
	if position < 0 {
		position = len(s.columns)
		s.columns = append(s.columns, len(p.columns))
		p.columns = append(p.columns, column{spec: leaf.window, sourceIndex: sourceIndex})
	}
	c := &p.columns[s.columns[position]]
	c.isUnrounded = c.isUnrounded || leaf.isUnrounded
	c.selectors, s.selectors = appendDistinct(c.selectors, selector), appendDistinct(s.selectors, selector)
	return s.columns[position]
}
