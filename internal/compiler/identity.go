package compiler

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"panedb/internal/tenant"

	"github.com/prometheus/prometheus/promql/parser"
)

// NodeID is equal for nodes, of any plans of one tenant, that apply the same operators to the same summaries.
type NodeID [16]byte

// NewNodeID returns the ID of the described operator over inputs. Caches compare only that ID, and a client
// chooses parts of description, so the hash is cryptographic: a collision would return the answer of another tenant.
func NewNodeID(description string, inputs ...NodeID) NodeID {
	var buffer [256]byte
	encoded := append(binary.AppendUvarint(buffer[:0], uint64(len(description))), description...)
	for _, input := range inputs {
		encoded = append(encoded, input[:]...)
	}
	digest := sha256.Sum256(encoded)
	return NodeID(digest[:])
}

// assignIDs sets the ID of every node of a tree.
func assignIDs(node *Node, tenantID tenant.ID) NodeID {
	inputs := make([]NodeID, len(node.Inputs))
	for i, input := range node.Inputs {
		inputs[i] = assignIDs(input, tenantID)
	}
	node.ID = NewNodeID(tenantID.QualifyName(fmt.Sprint(node.Kind, node.Shift, describeNode(node))), inputs...)
	return node.ID
}

func describeNode(node *Node) string {
	switch node.Kind {
	case KindNumber:
		return fmt.Sprint(math.Float64bits(node.Value))
	case KindString, KindShift:
		return node.Text
	case KindSummary:
		return fmt.Sprintf("%#v %v", node.Summary, node.Output)
	case KindFilter:
		return node.Matcher.String()
	case KindSubquery:
		return fmt.Sprint(node.GetSubquery())
	}
	switch expression := node.Expression.(type) {
	case *parser.BinaryExpr:
		return fmt.Sprintf("%s %t %#v", expression.Op, expression.ReturnBool, expression.VectorMatching)
	case *parser.AggregateExpr:
		return fmt.Sprintf("%s %t %q", expression.Op, expression.Without, sortDistinct(expression.Grouping))
	case *parser.UnaryExpr:
		return expression.Op.String()
	case *parser.Call:
		return expression.Func.Name
	}
	return node.Expression.String()
}
