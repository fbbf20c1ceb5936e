package compiler

import (
	"regexp"
	"regexp/syntax"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"
	"github.com/zeebo/xxh3"
)

// TextSize describes a query before it is parsed. It takes linear time to compute,
// so it can guard the parser, which compiles regular expressions and whose type
// checks take TokenCount times Depth.
type TextSize struct {
	Length, TokenCount int
	// Depth is an upper bound on the depth of the syntax tree: each parenthesis and
	// each operator of a chain counts as one level.
	Depth int
	// PatternSize approximates the instructions of the regular expressions of all
	// matchers. Counting stops above MaxPatternSize.
	PatternSize int
	// Shape is equal for texts that differ only in strings and numbers.
	Shape uint64
}

// MaxPatternSize bounds TextSize.PatternSize. A list of 20,000 host names is within it.
const MaxPatternSize = 1 << 20

// EstimateBytes returns the approximate size of the syntax tree and its plan.
func (s TextSize) EstimateBytes() int64 {
	const baseBytes, tokenBytes, instructionBytes = 1024, 128, 128
	return baseBytes + 4*int64(s.Length) + tokenBytes*int64(s.TokenCount) + instructionBytes*int64(s.PatternSize)
}

// MeasureText returns the size of text, which need not be valid.
func MeasureText(text string) TextSize {
	size, levels := TextSize{Length: len(text)}, nesting{{}}
	lexer, isInBraces := parser.Lex(text), false
	var item, previous parser.Item
	for lexer.NextItem(&item); item.Typ != parser.EOF && item.Typ != parser.ERROR; lexer.NextItem(&item) {
		switch {
		case item.Typ == parser.LEFT_BRACE || item.Typ == parser.RIGHT_BRACE:
			isInBraces = item.Typ == parser.LEFT_BRACE
		case item.Typ == parser.LEFT_PAREN:
			levels = append(levels, nestingLevel{})
		case item.Typ == parser.RIGHT_PAREN && len(levels) > 1:
			levels = levels.closeLevel()
		case item.Typ == parser.LEFT_BRACKET || item.Typ.IsOperator() && !isInBraces:
			levels[len(levels)-1].operatorCount++
		case (previous.Typ == parser.EQL_REGEX || previous.Typ == parser.NEQ_REGEX) && size.PatternSize <= MaxPatternSize:
			pattern, _ := strutil.Unquote(item.Val) // The parser reports an invalid string.
			size.PatternSize += measurePattern(pattern)
		}
		if item.Typ != parser.STRING && item.Typ != parser.NUMBER {
			size.Shape = xxh3.HashStringSeed(item.Val, size.Shape)
		}
		size.TokenCount++
		previous = item
	}
	for len(levels) > 1 {
		levels = levels.closeLevel()
	}
	size.Depth = levels[0].operatorCount + levels[0].childDepth
	return size
}

type nestingLevel struct{ operatorCount, childDepth int }

// nesting has one level for the whole text and one for each open parenthesis.
type nesting []nestingLevel

func (n nesting) closeLevel() nesting {
	closed, parent := n[len(n)-1], &n[len(n)-2]
	parent.childDepth = max(parent.childDepth, closed.operatorCount+closed.childDepth+1)
	return n[:len(n)-1]
}

// measurePattern returns the approximate instruction count of a regular expression.
func measurePattern(pattern string) int {
	// A Unicode class has up to 700 ranges, which parsing alone would allocate.
	const baseSize, unicodeClassSize = 16, 256
	classSize := unicodeClassSize * (strings.Count(pattern, `\p`) + strings.Count(pattern, `\P`))
	if classSize > MaxPatternSize || !strings.Contains(pattern, "{") {
		return baseSize + len(pattern) + classSize
	}
	tree, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return baseSize + len(pattern)
	}
	return baseSize + countInstructions(tree) + classSize
}

func countInstructions(tree *syntax.Regexp) int {
	count := 1 + len(tree.Rune)
	for _, child := range tree.Sub {
		count += countInstructions(child)
	}
	return count * max(tree.Min, tree.Max, 1)
}

// Each nested call of label_join or label_replace can multiply the length of a label
// value. A query may turn values of sampleLabelLength into at most maxLabelLength.
const (
	sampleLabelLength = 64
	maxLabelLength    = 16 << 10
	// maxReplacePatternSize is lower than MaxPatternSize because label_replace runs
	// its pattern on every row, with no index.
	maxReplacePatternSize = 1 << 15
)

// checkRelabelings refuses an expression that could build overlong label values.
func checkRelabelings(root parser.Expr) error {
	_, err := boundLabelLengths(root)
	return err
}

// boundLabelLengths returns an upper bound on the length of each label that the
// tree of node writes.
func boundLabelLengths(node parser.Node) (lengths map[string]int, err error) {
	for child := range parser.ChildrenIter(node) {
		childLengths, err := boundLabelLengths(child)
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
		if size := measurePattern(pattern); size > maxReplacePatternSize {
			return nil, ErrQueryTooComplex.Errorf("the regular expression of label_replace has about %d instructions, over the limit of %d; simplify it", size, maxReplacePatternSize)
		}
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
