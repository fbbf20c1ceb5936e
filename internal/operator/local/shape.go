package local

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

// Identity is the hash of a description. Equal identities are interchangeable.
type Identity = xxh3.Uint128

func newIdentity(format string, arguments ...any) Identity {
	return xxh3.Hash128(fmt.Appendf(nil, format, arguments...))
}

type shapeKind uint8

const (
	SelectShape  shapeKind = iota // the series that satisfy matchers
	RelabelShape                  // the distinct label sets of the input after transform
	BinaryShape                   // the result rows of a vector-vector operator
	GroupShape                    // the rows of the input, each with its group of the summary
	ResultShape                   // the rows of the input, with the labels of those that a summary of rows has returned
)

// Shape is the label structure of a vector: what is left of an expression
// without its windows, thresholds and functions of values. Expressions with the
// same shape share a binding.
type Shape struct {
	ID     Identity
	Kind   shapeKind
	Inputs []*Shape
	// Name is the metric name of every row, unless hasMixedNames is set.
	Name          string
	HasMixedNames bool
	// keyNames is the labels in which a row equals every series that affects it.
	keyNames nameSet

	Matchers []*labels.Matcher

	Transform vector.Transform
	// isNameDrop marks vector.DropName. It is one-to-one if the input has one name.
	isNameDrop bool
	// storedNames, for a group or an aggregation, lists its labels if they are those of the series.
	StoredNames []string

	Operation vector.Operation
	Matching  *parser.VectorMatching
}

func formatMatchers(matchers []*labels.Matcher) string {
	texts := make([]string, len(matchers))
	for i, matcher := range matchers {
		texts[i] = matcher.String()
	}
	slices.Sort(texts)
	return strings.Join(texts, ",")
}

func newSelectShape(matchers []*labels.Matcher) *Shape {
	name := compiler.FindMetricName(matchers)
	return &Shape{ID: newIdentity("select %s", formatMatchers(matchers)), Matchers: matchers, Name: name, HasMixedNames: name == ""}
}

// IsOneToOne reports whether the rows of s are those of its input.
func (s *Shape) IsOneToOne() bool { return s.isNameDrop && !s.Inputs[0].HasMixedNames }

// IsPerSeries reports whether each row is one series, with at most its name dropped.
func (s *Shape) IsPerSeries() bool {
	return s.Kind == SelectShape || s.IsOneToOne() && s.Inputs[0].Kind == SelectShape
}

func (s *Shape) newRelabel(description string, transform vector.Transform) *Shape {
	return &Shape{ID: newIdentity("%s %x", description, s.ID), Kind: RelabelShape, Inputs: []*Shape{s}, Transform: transform, keyNames: s.keyNames}
}

func (s *Shape) dropName() *Shape {
	if s.isNameDrop {
		return s
	}
	result := s.newRelabel("drop name", vector.DropName)
	result.isNameDrop = true
	return result
}

// rewriteLabel takes the name of the function, followed by its string arguments.
func (s *Shape) rewriteLabel(arguments []string, transform vector.Transform) *Shape {
	result := s.newRelabel(fmt.Sprintf("rewrite %q", arguments), transform)
	result.keyNames = s.keyNames.intersect(nameSet{Names: arguments[1:2]})
	result.Name, result.HasMixedNames = s.Name, s.HasMixedNames || slices.Contains(arguments, model.MetricNameLabel)
	return result
}

func (s *Shape) aggregate(grouping []string, without bool) *Shape {
	grouping = slices.Sorted(slices.Values(grouping))
	result := s.newRelabel(fmt.Sprintf("aggregate %t %q", without, grouping), vector.NewGrouping(grouping, without))
	result.keyNames = s.keyNames.intersect(nameSet{grouping, !without})
	result.StoredNames = s.listStoredNames(grouping, without)
	if !without && slices.Contains(grouping, model.MetricNameLabel) {
		result.Name, result.HasMixedNames = s.Name, s.HasMixedNames
	}
	return result
}

// group returns the shape that maps the rows of s to the groups of a summary.
func (s *Shape) group(grouping []string, without bool) *Shape {
	result := s.newRelabel(fmt.Sprintf("group %t %q", without, grouping), vector.NewGrouping(grouping, without))
	result.Kind = GroupShape
	result.StoredNames = s.listStoredNames(grouping, without)
	return result
}

// newResultShape returns the shape that keeps the labels of the rows of s: keptNames, or all if that is empty.
func (s *Shape) newResultShape(keptNames []string) *Shape {
	result := s.newRelabel(fmt.Sprintf("result %q", keptNames), vector.KeepAll)
	result.Kind = ResultShape
	if len(keptNames) > 0 {
		result.Transform = func(set []labels.Label) []labels.Label { return projectLabels(set, keptNames) }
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
func (s *Shape) listStoredNames(grouping []string, without bool) []string {
	if !s.IsPerSeries() || without || slices.ContainsFunc(grouping, schema.IsMetadataLabel) {
		return nil
	}
	return append([]string{}, slices.Compact(slices.Sorted(slices.Values(grouping)))...)
}

func newBinaryShape(operation vector.Operation, matching *parser.VectorMatching, left, right *Shape) *Shape {
	result := &Shape{Kind: BinaryShape, Inputs: []*Shape{left, right}, Operation: operation, Matching: matching}
	result.ID = newIdentity("%s %d %t %q %q %x %x", vector.ClassifyOperation(operation),
		matching.Card, matching.On, matching.MatchingLabels, matching.Include, left.ID, right.ID)
	result.keyNames = left.keyNames.intersect(right.keyNames).intersect(nameSet{matching.MatchingLabels, matching.On})
	switch operation.Op {
	case parser.LAND, parser.LUNLESS:
		result.Name, result.HasMixedNames = left.Name, left.HasMixedNames
	case parser.LOR:
		result.Name, result.HasMixedNames = left.Name, left.HasMixedNames || right.HasMixedNames || left.Name != right.Name
	default:
		// Mixed names only cost a check for duplicates, so this may overestimate.
		result.HasMixedNames = !operation.DropsName() || slices.Contains(matching.Include, model.MetricNameLabel)
	}
	return result
}
