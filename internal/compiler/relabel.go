package compiler

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"

	"panedb/internal/literalset"

	"github.com/prometheus/prometheus/promql/parser"
)

// Each nested call of label_join or label_replace can multiply the length of a label
// value. A query may turn values of sampleLabelLength into at most maxLabelLength.
const (
	sampleLabelLength = 64
	maxLabelLength    = 16 << 10
	// maxReplacePatternSize is lower than MaxPatternSize because label_replace runs
	// its pattern on every row, with no index.
	maxReplacePatternSize = 1 << 15
	// maxCheapLabelLength bounds the sum of the values and long names that a row gains from relabelings that are not costly.
	maxCheapLabelLength = 8 * sampleLabelLength
)

// relabelings is what boundLabelLengths has found out about the calls of label_join and label_replace.
type relabelings struct {
	// isCostly marks those that only the ordinary evaluator runs, because it
	// reserves memory and checks the deadline for each row.
	isCostly map[parser.Expr]bool
	// patternSize is the sum over their regular expressions.
	patternSize int
}

// boundLabelLengths returns an upper bound on the length of each label that the
// tree of node writes. It refuses an expression that could build overlong values.
func (r *relabelings) boundLabelLengths(node parser.Node) (lengths map[string]int, err error) {
	if filter, isCall := node.(*parser.Call); isCall {
		// It becomes a matcher with a set, and its pattern is never compiled.
		if call, _ := findPatternFilter(filter); call != nil && literalset.CountValues(getString(call.Args[4])) > 0 {
			return r.boundLabelLengths(call.Args[0])
		}
	}
	for child := range parser.ChildrenIter(node) {
		childLengths, err := r.boundLabelLengths(child)
		if err != nil {
			return nil, err
		}
		if len(childLengths) > len(lengths) {
			lengths, childLengths = childLengths, lengths
		}
		for name, length := range childLengths {
			lengths[name] = max(lengths[name], length)
		}
	}
	call, isCall := node.(*parser.Call)
	if !isCall || !isRelabeling(call) {
		return lengths, nil
	}
	getLength := func(name parser.Expr) int { return max(lengths[getString(name)], sampleLabelLength) }
	destination, text, length := getString(call.Args[1]), getString(call.Args[2]), 0
	if call.Func.Name == "label_join" {
		for _, source := range call.Args[3:] {
			length += getLength(source) + len(text)
		}
	} else {
		pattern := getString(call.Args[4])
		size := measurePattern(pattern)
		if size > maxReplacePatternSize {
			return nil, ErrQueryTooComplex.Errorf("the regular expression of label_replace has about %d instructions, over the limit of %d; simplify it", size, maxReplacePatternSize)
		}
		if r.patternSize += size; r.patternSize > MaxPatternSize {
			return nil, ErrQueryTooComplex.Errorf("the regular expressions of label_replace have over %d instructions together; use fewer or smaller repetitions", MaxPatternSize)
		}
		r.isCostly[call] = isCostlyPattern(pattern)
		length = len(text) + countCopies(text, pattern)*getLength(call.Args[3])
	}
	if length > maxLabelLength {
		return nil, ErrQueryTooComplex.Errorf("%s could build a value of %d bytes for the label %.100q from values of %d bytes, over the limit of %d; use fewer copies",
			call.Func.Name, length, destination, sampleLabelLength, maxLabelLength)
	}
	if lengths == nil {
		lengths = map[string]int{}
	}
	lengths[destination] = max(lengths[destination], length)
	totalLength := 0
	for name, length := range lengths {
		totalLength += length + max(len(name)-sampleLabelLength, 0)
	}
	r.isCostly[call] = r.isCostly[call] || totalLength > maxCheapLabelLength
	return lengths, nil
}

var groupReferencePattern = regexp.MustCompile(`\$\{?(\d*)`)

// countCopies returns how many times replacement can repeat one byte of a value
// that matches pattern. Capture groups overlap only if they are nested.
func countCopies(replacement, pattern string) int {
	references := groupReferencePattern.FindAllStringSubmatch(replacement, maxLabelLength)
	tree, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return len(references)
	}
	counts, maxCount, otherCount := map[string]int{}, 0, 0
	for _, reference := range references {
		if number := strings.TrimLeft(reference[1], "0"); number == "" { // The whole match, or a name.
			otherCount++
		} else {
			counts[number]++
			maxCount = max(maxCount, counts[number])
		}
	}
	return min(len(references), otherCount+maxCount*measureCaptureDepth(tree))
}

func measureCaptureDepth(tree *syntax.Regexp) (depth int) {
	for _, child := range tree.Sub {
		depth = max(depth, measureCaptureDepth(child))
	}
	if tree.Op == syntax.OpCapture {
		depth++
	}
	return depth
}

// GroupBySourceLabels returns s, grouped also by the labels from which Local computes those of its grouping. The
// result has at least as many groups, and a sample of the stored series shows how many.
func (s Summary) GroupBySourceLabels() Summary {
	if s.Without || s.Merge == MergeRows || !strings.Contains(s.Local, "label_") {
		return s
	}
	expression, err := s.ParseLocal()
	if err != nil {
		return s
	}
	grouping := slices.Clone(s.Grouping)
	parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
		if call, isCall := node.(*parser.Call); isCall && isRelabeling(call) && slices.Contains(grouping, getString(call.Args[1])) {
			sources := call.Args[3:]
			if call.Func.Name == "label_replace" {
				sources = sources[:1]
			}
			for _, source := range sources {
				grouping = append(grouping, getString(source))
			}
		}
		return nil
	})
	s.Grouping = sortDistinct(grouping)
	return s
}
