package compiler

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/zeebo/xxh3"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/tenant"
	"panedb/internal/wire"
)

// Merge is the function that combines the rows of a local expression across
// series and partitions.
type Merge = cell.Merge

// The merge functions.
const (
	// MergeRows keeps the rows themselves. Unless Grouping is empty, their other labels
	// are replaced by RestLabel.
	MergeRows = cell.Rows
	// MergeSum keeps the exact sum and the count of each group. If Local is a
	// call of sum_over_time, its per-series sums are merged unrounded.
	MergeSum = cell.Sum
	// MergeCount keeps the number of points of each group.
	MergeCount = cell.Count
	// MergeMin keeps the minimum of each group.
	MergeMin = cell.Min
	// MergeMax keeps the maximum of each group.
	MergeMax = cell.Max
	// MergeTopK keeps the K largest rows of each group, with all their labels.
	// NaN ranks last, and ties rank by labels.
	MergeTopK = cell.TopK
	// MergeBottomK is MergeTopK for the K smallest rows.
	MergeBottomK = cell.BottomK
	// MergeSketch pools the samples of each group in a quantile sketch. Local is
	// a range selector.
	MergeSketch = cell.Sketch
)

// RestLabel holds a hash of the labels that a trimmed row has lost, so rows stay distinct.
const RestLabel = "__rest__"

// Summary is the unit of evaluation and of placement: a local expression, and
// the way its rows are grouped and merged. Treat it as immutable.
type Summary struct {
	// Tenant owns the series that Local reads.
	Tenant tenant.ID `json:"-"`
	// Local is the normal form of a PromQL expression that never combines series
	// with different values of the partition label. See local.go for its grammar.
	Local string
	Merge Merge
	// Grouping is sorted and has no duplicates. It lists the labels that identify
	// a group or, with Without, the labels that are removed along with __name__.
	Grouping []string
	Without  bool
	// K is positive for MergeTopK and MergeBottomK, and 0 otherwise.
	K int
}

// Fingerprint identifies a Summary, on every node and across restarts.
type Fingerprint uint64

// String returns 16 hexadecimal digits.
func (f Fingerprint) String() string { return fmt.Sprintf("%016x", uint64(f)) }

// Fingerprint returns the hash of the wire form of s.
func (s Summary) Fingerprint() Fingerprint {
	var buffer [256]byte
	encoder := wire.Encoder{Bytes: buffer[:0]}
	s.Encode(&encoder)
	return Fingerprint(xxh3.Hash(encoder.Bytes))
}

// Equal reports whether s and other are the same summary.
func (s Summary) Equal(other Summary) bool {
	return s.Tenant == other.Tenant && s.Local == other.Local && s.Merge == other.Merge && s.Without == other.Without &&
		s.K == other.K && slices.Equal(s.Grouping, other.Grouping)
}

// MeasureTextBytes returns the memory of Local and Grouping.
func (s Summary) MeasureTextBytes() int {
	const stringHeaderBytes = 16
	bytes := len(s.Local)
	for _, name := range s.Grouping {
		bytes += stringHeaderBytes + len(name)
	}
	return bytes
}

func (s Summary) hasWholeRows() bool { return s.Merge == MergeRows && len(s.Grouping) == 0 }

// String returns s in PromQL-like notation, for people.
func (s Summary) String() string {
	if s.hasWholeRows() {
		return s.Local
	}
	clause, parameter := "", ""
	if s.Without {
		clause = " without (" + strings.Join(s.Grouping, ", ") + ") "
	} else if len(s.Grouping) > 0 {
		clause = " by (" + strings.Join(s.Grouping, ", ") + ") "
	}
	if s.K > 0 {
		parameter = fmt.Sprintf("%d, ", s.K)
	}
	return s.Merge.String() + clause + "(" + parameter + s.Local + ")"
}

// Encode appends the wire form of s. The enclosing message carries the version.
//
//	| tenant | local: text | merge: byte | grouping: texts | without: bool | k: uvarint |
func (s Summary) Encode(encoder *wire.Encoder) {
	s.Tenant.Encode(encoder)
	encoder.Text(s.Local)
	encoder.Byte(byte(s.Merge))
	encoder.Texts(s.Grouping)
	encoder.Bool(s.Without)
	encoder.Count(s.K)
}

// DecodeSummary reads what Encode wrote. Errors are recorded in decoder.
func DecodeSummary(decoder *wire.Decoder) Summary {
	s := Summary{Tenant: tenant.Decode(decoder), Local: decoder.Text(), Merge: Merge(decoder.Byte()), Grouping: decoder.Texts(), Without: decoder.Bool()}
	k := decoder.Uvarint()
	if !s.Merge.IsValid() || k > maxK {
		decoder.Failf("summary has merge function %d and k %d", uint8(s.Merge), k)
		return Summary{}
	}
	s.K = int(k)
	return s
}

// maxK is the largest K of a Summary.
const maxK = 1 << 30

// ParseLocal returns the syntax tree of Local. The tree is cached and shared:
// the caller must not modify it. It may hold parser.ParenExpr nodes.
func (s Summary) ParseLocal() (parser.Expr, error) {
	if expression, found := localTrees.Load().Get(s.Local); found {
		return expression, nil
	}
	expression, err := parseExpression(s.Local)
	if err != nil {
		return nil, fmt.Errorf("parse local expression %q: %w", s.Local, err)
	}
	localTrees.Load().Put(s.Local, expression, MeasureText(s.Local).EstimateBytes())
	return expression, nil
}

// localTrees is the cache of ParseLocal, for the whole process.
var localTrees atomic.Pointer[budget.Cache[string, parser.Expr]]

func init() { SetMemoryBudget(nil) }

// SetMemoryBudget replaces the cache of ParseLocal by one that counts against memory.
func SetMemoryBudget(memory *budget.Budget) {
	localTrees.Store(budget.NewCache[string, parser.Expr](memory, "local-expressions", memory.GetLimit()/32))
}

// Selectors returns the selectors of Local, which the caller must not modify,
// or nil if Local does not parse.
func (s Summary) Selectors() []*parser.VectorSelector {
	expression, err := s.ParseLocal()
	if err != nil {
		return nil
	}
	return listSelectors(expression)
}

// MetricNames returns the sorted, distinct metric names that Local selects. A
// selector with no single name contributes the empty string.
func (s Summary) MetricNames() []string {
	var names []string
	for _, selector := range s.Selectors() {
		names = append(names, FindMetricName(selector.LabelMatchers))
	}
	return sortDistinct(names)
}

// FindMetricName returns the one metric name that matchers accept, or "".
func FindMetricName(matchers []*labels.Matcher) string {
	if names, pinned := FindPinnedValues(matchers, model.MetricNameLabel); pinned && len(names) == 1 {
		return names[0]
	}
	return ""
}

// PinnedValues returns the sorted values of label to which every selector of
// Local is restricted. pinned is false if any selector can match another value,
// or a series without the label.
func (s Summary) PinnedValues(label string) (values []string, pinned bool) {
	var matcherSets [][]*labels.Matcher
	for _, selector := range s.Selectors() {
		matcherSets = append(matcherSets, selector.LabelMatchers)
	}
	values = UnitePinnedValues(matcherSets, label)
	return values, len(values) > 0
}

// UnitePinnedValues returns the sorted values of label to which all matcherSets are restricted, or nil.
func UnitePinnedValues(matcherSets [][]*labels.Matcher, label string) (values []string) {
	for _, matchers := range matcherSets {
		setValues, isPinned := FindPinnedValues(matchers, label)
		if !isPinned {
			return nil
		}
		values = append(values, setValues...)
	}
	return sortDistinct(values)
}

// FindPinnedValues returns a finite superset of the values of label that
// matchers accept, if there is one without the empty value.
func FindPinnedValues(matchers []*labels.Matcher, label string) (values []string, pinned bool) {
	for _, matcher := range matchers {
		switch {
		case matcher.Name != label || matcher.Matches(""):
		case matcher.Type == labels.MatchEqual:
			return []string{matcher.Value}, true
		case matcher.Type == labels.MatchRegexp && len(matcher.SetMatches()) > 0:
			values, pinned = matcher.SetMatches(), true
		}
	}
	return values, pinned
}

func listSelectors(expression parser.Expr) []*parser.VectorSelector {
	var selectors []*parser.VectorSelector
	parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
		if selector, ok := node.(*parser.VectorSelector); ok {
			selectors = append(selectors, selector)
		}
		return nil
	})
	return selectors
}

// sortDistinct returns a sorted copy of values without duplicates, or nil.
func sortDistinct(values []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}
