package query

import (
	"sync"

	"github.com/zeebo/xxh3"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
)

// Rules often differ only near their roots, as in a threshold. The graph shares the operators
// of their new steps. Revisions of some rows bypass it, so a batch evaluates their equal subtrees once.

// sharedKey is equal for the nodes of a batch that have equal results.
type sharedKey struct {
	node              compiler.NodeID
	querySteps, steps matrix.Steps
	keys              xxh3.Uint128
	ignoresViews      bool
}

type sharedResult struct {
	once   sync.Once
	points *matrix.Matrix
}

// shareSubtrees sets the field shared of members, for the largest subtrees that several revisions have.
func shareSubtrees(members []*batchMember) {
	type use struct {
		member *batchMember
		node   *compiler.Node
	}
	uses := map[sharedKey][]use{}
	var visit func(member *batchMember, node *compiler.Node, steps matrix.Steps)
	visit = func(member *batchMember, node *compiler.Node, steps matrix.Steps) {
		key := sharedKey{node.ID, member.steps, steps, member.request.keys.GetID(), member.request.ignoresViews}
		if len(node.Inputs) == 0 {
			return
		} else if uses[key] = append(uses[key], use{member, node}); len(uses[key]) > 1 {
			return
		}
		steps, _ = member.getInputSteps(node, steps) // listReads has returned any error.
		for _, input := range node.Inputs {
			visit(member, input, steps)
		}
	}
	for _, member := range members {
		if member.request.isRevision && member.result.Err == nil {
			member.shared = map[*compiler.Node]*sharedResult{}
			visit(member, member.plan.Root, member.steps)
		}
	}
	for _, equal := range uses {
		for i, result := 0, new(sharedResult); len(equal) > 1 && i < len(equal); i++ {
			equal[i].member.shared[equal[i].node] = result
		}
	}
}

// computeSharedRows is computeRows, once for all evaluations that share node.
func (v *evaluation) computeSharedRows(node *compiler.Node, steps matrix.Steps) (*matrix.Matrix, error) {
	result := v.shared[node]
	if result != nil {
		result.once.Do(func() { result.points, _ = v.computeRows(node, steps) })
	}
	if result == nil || result.points == nil || result.points.Steps != steps { // An error can be that of another evaluation's limits.
		return v.computeRows(node, steps)
	}
	return result.points, nil
}
