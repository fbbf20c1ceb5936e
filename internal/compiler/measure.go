package compiler

import (
	"regexp/syntax"
	"strings"

	"panedb/internal/literalset"

	"github.com/prometheus/prometheus/model/labels"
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
	// SetLength is the text of the patterns that are long lists of literals, and SetBytes their memory. They have no instructions.
	SetLength, SetBytes int
	// Shape is equal for texts that differ only in strings and numbers.
	Shape uint64
}

// MaxPatternSize bounds TextSize.PatternSize.
const MaxPatternSize = 1 << 20

// EstimateBytes returns the approximate size of the syntax tree and its plan.
func (s TextSize) EstimateBytes() int64 {
	const baseBytes, tokenBytes, instructionBytes = 1024, 128, 128
	return baseBytes + 4*int64(s.Length) + tokenBytes*int64(s.TokenCount) + instructionBytes*int64(s.PatternSize) + int64(s.SetBytes)
}

// EstimatePatternBytes returns the approximate size of a matcher with a regular expression.
func EstimatePatternBytes(pattern string) int64 {
	var size TextSize
	size.addPattern(pattern)
	return size.EstimateBytes()
}

func (s *TextSize) addPattern(pattern string) {
	const valueBytes = 40
	if count := literalset.CountValues(pattern); count > 0 {
		s.SetLength += len(pattern)
		s.SetBytes += 2*len(pattern) + valueBytes*count
	} else {
		s.PatternSize += measurePattern(pattern)
	}
}

// MeasureText returns the size of text, which need not be valid.
func MeasureText(text string) TextSize {
	size, levels := TextSize{Length: len(text)}, nesting{{}}
	lexer, isInBraces := parser.Lex(text), false
	var item, previous parser.Item
	for lexer.NextItem(&item); item.Typ != parser.EOF && item.Typ != parser.ERROR; lexer.NextItem(&item) {
		switch {
		case item.Typ == parser.COMMENT: // The parser skips it, so it is never the previous token.
			continue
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
			size.addPattern(pattern)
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

// IsCostlyMatcher reports a regular expression that can take milliseconds for one value. Only code
// that checks its deadline between values may evaluate it. A long list of alternatives is not costly.
func IsCostlyMatcher(matcher *labels.Matcher) bool {
	return (matcher.Type == labels.MatchRegexp || matcher.Type == labels.MatchNotRegexp) && isCostlyPattern(matcher.Value) && literalset.CountValues(matcher.Value) == 0
}

func isCostlyPattern(pattern string) bool {
	const maxCheapSize = 1024
	return strings.ContainsAny(pattern, "*+?{") && measurePattern(pattern) > maxCheapSize
}
