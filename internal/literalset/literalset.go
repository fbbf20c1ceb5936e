// Package literalset builds label matchers whose pattern is a long list of literals, such as a
// dashboard variable with every host selected, as hash sets.
//
// Prometheus does that only if the list has no parentheses, escapes or dots. Otherwise it
// compiles a regular expression, at over 100 bytes for each character.
package literalset

import (
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"
)

const (
	// minValueCount exceeds the length of any labels.Matcher.SetMatches, so a set need not list its values.
	minValueCount = 257
	// MinLength is the length from which a pattern with fewer values is a set too. Compiled, it would take 2 MiB.
	MinLength = 16 << 10
	// maxMaskCount bounds the lookups for one value. IPv4 addresses of one length have at most 19 masks.
	maxMaskCount = 64
	// wildcard stands for an unescaped dot, which matches any character. UTF-8 has no such byte.
	wildcard       = 0xff
	metacharacters = `\.+*?()|[]{}^$`
)

// set is the alternatives of a pattern.
type set struct {
	values map[string]struct{}
	// masks has, by number of characters, the distinct positions of the wildcards of values.
	masks map[int][][]int
}

// NewMatcher is labels.NewMatcher.
func NewMatcher(matchType labels.MatchType, name, pattern string) (*labels.Matcher, error) {
	if matchType != labels.MatchRegexp && matchType != labels.MatchNotRegexp {
		return labels.NewMatcher(matchType, name, pattern)
	}
	count := CountValues(pattern)
	if count == 0 {
		return labels.NewMatcher(matchType, name, pattern)
	}
	s := &set{values: make(map[string]struct{}, count)}
	s.parsePattern(pattern)
	return NewFunctionMatcher(matchType, name, pattern, s.containsValue), nil
}

// NewFunctionMatcher returns a matcher of a regular expression that calls matchPattern instead of compiling pattern.
func NewFunctionMatcher(matchType labels.MatchType, name, pattern string, matchPattern func(string) bool) *labels.Matcher {
	// The library has no constructor that takes a function, and its parser and engine take only this type.
	matcher, expression := &labels.Matcher{Type: matchType, Name: name, Value: pattern}, new(labels.FastRegexMatcher)
	setField(expression, "reString", pattern)
	setField(expression, "matchString", matchPattern)
	setField(matcher, "re", expression)
	return matcher
}

func setField(target any, name string, value any) {
	field := reflect.ValueOf(target).Elem().FieldByName(name)
	reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Set(reflect.ValueOf(value))
}

// CountValues returns the number of alternatives of a pattern that NewMatcher makes a set, and otherwise 0.
func CountValues(pattern string) int {
	minCount := minValueCount
	if len(pattern) >= MinLength {
		minCount = 2
	}
	if strings.Count(pattern, "|") < minCount-1 {
		return 0
	}
	if count := new(set).parsePattern(pattern); count >= minCount {
		return count
	}
	return 0
}

// trimGroup removes a group, and its anchors, from around pattern. The result is only meaningful if it has no other group.
func trimGroup(pattern string) string {
	for _, start := range []string{"^(?:", "^(", "(?:", "("} {
		for _, end := range []string{")$", ")"} {
			if strings.HasPrefix(pattern, start) && strings.HasSuffix(pattern, end) {
				return pattern[len(start) : len(pattern)-len(end)]
			}
		}
	}
	return pattern
}

// parsePattern fills s.masks, and s.values unless that is nil. It returns the number of alternatives, or 0 if any is no literal.
func (s *set) parsePattern(pattern string) (count int) {
	if !utf8.ValidString(pattern) {
		return 0
	}
	pattern = trimGroup(trimGroup(pattern)) // A dashboard may put its own group around a variable's.
	var value []byte
	var mask []int
	countedBytes, characterCount := 0, 0 // Of value, up to its last wildcard.
	for index := 0; index <= len(pattern); index++ {
		switch {
		case index == len(pattern) || pattern[index] == '|':
			if !s.addValue(value, mask) {
				return 0
			}
			value, mask, count = value[:0], mask[:0], count+1
			countedBytes, characterCount = 0, 0
		case !isMetacharacter[pattern[index]]:
			value = append(value, pattern[index])
		case pattern[index] == '.':
			countedBytes, characterCount = len(value), characterCount+utf8.RuneCount(value[countedBytes:])
			mask, value = append(mask, characterCount), append(value, wildcard)
		case pattern[index] == '\\' && index+1 < len(pattern) && strings.IndexByte(metacharacters+"/-:", pattern[index+1]) >= 0:
			index++
			value = append(value, pattern[index])
		default:
			return 0
		}
	}
	return count
}

var isMetacharacter = func() (table [256]bool) {
	for _, character := range metacharacters {
		table[character] = true
	}
	return table
}()

// addValue reports false if the mask exceeds maxMaskCount.
func (s *set) addValue(value []byte, mask []int) bool {
	if s.values != nil {
		s.values[string(value)] = struct{}{}
	}
	if len(mask) == 0 {
		return true
	}
	if s.masks == nil {
		s.masks = map[int][][]int{}
	}
	length := utf8.RuneCount(value)
	if !slices.ContainsFunc(s.masks[length], func(known []int) bool { return slices.Equal(known, mask) }) {
		s.masks[length] = append(s.masks[length], slices.Clone(mask))
	}
	return len(s.masks[length]) <= maxMaskCount
}

func (s *set) containsValue(value string) bool {
	if _, found := s.values[value]; found || s.masks == nil {
		return found
	}
	var buffer [128]byte
	for _, mask := range s.masks[utf8.RuneCountInString(value)] {
		masked, position := buffer[:0], 0
		for _, character := range value {
			if len(mask) > 0 && mask[0] == position {
				masked, mask = append(masked, wildcard), mask[1:]
			} else {
				masked = utf8.AppendRune(masked, character)
			}
			position++
		}
		if _, found := s.values[string(masked)]; found {
			return true
		}
	}
	return false
}
