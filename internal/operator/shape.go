package operator

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
	"github.com/zeebo/xxh3"

	"panedb/internal/compiler"
	"panedb/internal/operator/vector"
)

// identity is the hash of a description. Equal identities are interchangeable.
type identity = xxh3.Uint128

func newIdentity(format string, arguments ...any) identity {
	return xxh3.Hash128(fmt.Appendf(nil, format, arguments...))
}

type shapeKind uint8

const (
	selectShape  shapeKind = iota // the series that satisfy matchers
	relabelShape                  // the distinct label sets of the input after transform
	binaryShape                   // the result rows of a vector-vector operator
	groupShape                    // the rows of the input, each with its group of the summary
	resultShape                   // the rows of the input, with the labels of those that a summary of rows has returned
)

// shape is the label structure of a vector: what is left of an expression
// without its windows, thresholds and functions of values. Expressions with the
// same shape share a binding.
type shape struct {
	id     identity
	kind   shapeKind
	inputs []*shape
	// name is the metric name of every row, unless hasMixedNames is set.
	name          string
	hasMixedNames bool
	// keyNames is the labels in which a row equals every series that affects it.
	keyNames nameSet

	matchers []*labels.Matcher

	transform vector.Transform
	// isNameDrop marks vector.DropName. It is one-to-one if the input has one name.
	isNameDrop bool
	// storedNames, for a group or an aggregation, lists its labels if they are those of the series.
	storedNames []string

	operation vector.Operation
	matching  *parser.VectorMatching
}

func formatMatchers(matchers []*labels.Matcher) string {
	texts := make([]string, len(matchers))
	for i, matcher := range matchers {
		texts[i] = matcher.String()
	}
	slices.Sort(texts)
	return strings.Join(texts, ",")
}

func newSelectShape(matchers []*labels.Matcher) *shape {
	name := compiler.FindMetricName(matchers)
	return &shape{id: newIdentity("select %s", formatMatchers(matchers)), matchers: matchers, name: name, hasMixedNames: name == ""}
}

// isOneToOne reports whether the rows of s are those of its input.
func (s *shape) isOneToOne() bool { return s.isNameDrop && !s.inputs[0].hasMixedNames }

// isPerSeries reports whether each row is one series, with at most its name dropped.
func (s *shape) isPerSeries() bool {
	return s.kind == selectShape || s.isOneToOne() && s.inputs[0].kind == selectShape
}

func (s *shape) newRelabel(description string, transform vector.Transform) *shape {
	return &shape{id: newIdentity("%s %x", description, s.id), kind: relabelShape, inputs: []*shape{s}, transform: transform, keyNames: s.keyNames}
}

func (s *shape) dropName() *shape {
	if s.isNameDrop {
		return s
	}
	result := s.newRelabel("drop name", vector.DropName)
	result.isNameDrop = true
	return result
}

// rewriteLabel takes the name of the function, followed by its string arguments.
func (s *shape) rewriteLabel(arguments []string, transform vector.Transform) *shape {
	result := s.newRelabel(fmt.Sprintf("rewrite %q", arguments), transform)
	result.keyNames = s.keyNames.intersect(nameSet{names: arguments[1:2]})
	result.name, result.hasMixedNames = s.name, s.hasMixedNames || slices.Contains(arguments, model.MetricNameLabel)
	return result
}

func (s *shape) aggregate(grouping []string, without bool) *shape {
	grouping = slices.Sorted(slices.Values(grouping))
	result := s.newRelabel(fmt.Sprintf("aggregate %t %q", without, grouping), vector.NewGrouping(grouping, without))
	result.keyNames = s.keyNames.intersect(nameSet{grouping, !without})
	result.storedNames = s.listStoredNames(grouping, without)
	if !without && slices.Contains(grouping, model.MetricNameLabel) {
		result.name, result.hasMixedNames = s.name, s.hasMixedNames
	}
	return result
}

// group returns the shape that maps the rows of s to the groups of a summary.
func (s *shape) group(grouping []string, without bool) *shape {
	result := s.newRelabel(fmt.Sprintf("group %t %q", without, grouping), vector.NewGrouping(grouping, without))
	result.kind = groupShape
	result.storedNames = s.listStoredNames(grouping, without)
	return result
}

// newResultShape returns the shape that keeps the labels of the rows of s: keptNames, or all if that is empty.
func (s *shape) newResultShape(keptNames []string) *shape {
	result := s.newRelabel(fmt.Sprintf("result %q", keptNames), vector.KeepAll)
	result.kind = resultShape
	if len(keptNames) > 0 {
		result.transform = func(set []labels.Label) []labels.Label { return projectLabels(set, keptNames) }
	}
	return result
}

// projectLabels replaces, in place, the labels that are not in keptNames with their hash in compiler.RestLabel.
func projectLabels(set []labels.Label, keptNames []string) []labels.Label {
	kept, dropped := set[:0], make([]byte, 0, 1024)
	for _, label := range set {
		if slices.Contains(keptNames, label.Name) {
			kept = append(kept, label)
			continue
		}
		for _, text := range [...]string{label.Name, label.Value} {
			dropped = append(binary.AppendUvarint(dropped, uint64(len(text))), text...)
		}
	}
	if len(dropped) == 0 {
		return kept
	}
	hash := xxh3.Hash128(dropped).Bytes()
	index, _ := slices.BinarySearchFunc(kept, compiler.RestLabel, func(label labels.Label, name string) int { return strings.Compare(label.Name, name) })
	return slices.Insert(kept, index, labels.Label{Name: compiler.RestLabel, Value: string(hash[:])})
}

// listStoredNames returns the storedNames of a grouping of s, or nil.
func (s *shape) listStoredNames(grouping []string, without bool) []string {
	if !s.isPerSeries() || without || slices.ContainsFunc(grouping, schema.IsMetadataLabel) {
		return nil
	}
	return append([]string{}, slices.Compact(slices.Sorted(slices.Values(grouping)))...)
}

func newBinaryShape(operation vector.Operation, matching *parser.VectorMatching, left, right *shape) *shape {
	result := &shape{kind: binaryShape, inputs: []*shape{left, right}, operation: operation, matching: matching}
	result.id = newIdentity("%s %d %t %q %q %x %x", vector.ClassifyOperation(operation),
		matching.Card, matching.On, matching.MatchingLabels, matching.Include, left.id, right.id)
	result.keyNames = left.keyNames.intersect(right.keyNames).intersect(nameSet{matching.MatchingLabels, matching.On})
	switch operation.Op {
	case parser.LAND, parser.LUNLESS:
		result.name, result.hasMixedNames = left.name, left.hasMixedNames
	case parser.LOR:
		result.name, result.hasMixedNames = left.name, left.hasMixedNames || right.hasMixedNames || left.name != right.name
	default:
		// Mixed names only cost a check for duplicates, so this may overestimate.
		result.hasMixedNames = !operation.DropsName() || slices.Contains(matching.Include, model.MetricNameLabel)
	}
	return result
}
