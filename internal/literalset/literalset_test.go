package literalset

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

// requireEqualMatches reports whether pattern is a set.
func requireEqualMatches(t *testing.T, pattern string, values ...string) bool {
	if CountValues(pattern) == 0 {
		return false
	}
	expected := regexp.MustCompile("^(?s:" + regexp.MustCompile(pattern).String() + ")$")
	matcher, err := NewMatcher(labels.MatchNotRegexp, "instance", pattern)
	require.NoError(t, err)
	require.Equal(t, pattern, matcher.GetRegexString())
	for _, value := range values {
		require.Equal(t, expected.MatchString(value), !matcher.Matches(value), "%q in %q", value, pattern)
	}
	return true
}

func TestSetsEqualRegularExpressions(t *testing.T) {
	random, setCount := rand.New(rand.NewPCG(1, 1)), 0
	pickText := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	generateTexts := func(parts ...string) []string {
		texts := make([]string, 300)
		for i := range texts {
			for range 4 + random.IntN(2) {
				texts[i] += pickText(parts...)
			}
		}
		return texts
	}
	for range 300 {
		alternatives := generateTexts("a", "b", "é", ".", `\.`, `\|`, `\\`, `\)`)
		alternatives[random.IntN(2)*299] = pickText("a", "a", "", `\/`, "a*", `\d`, "a)|(b", `a\`, "\xff")
		pattern := strings.Replace(pickText("L", "(L)", "^(?:L)$", "((L))", "^L$", "(?i:L)", "(L"), "L", strings.Join(alternatives, "|"), 1)
		if requireEqualMatches(t, pattern, append(generateTexts("a", "b", "é", ".", "|", `\`, ")", "\n", "\ufffd"), "", "/", "a")...) {
			setCount++
		}
	}
	require.Greater(t, setCount, 50)
}

func TestFewLongValuesAreASet(t *testing.T) {
	first, second := strings.Repeat("a.", MinLength/4), strings.Repeat("b(", MinLength/4)
	require.True(t, requireEqualMatches(t, regexp.QuoteMeta(first)+"|"+regexp.QuoteMeta(second), first, second, "", first[2:], strings.Repeat("ab", MinLength/4)))
	require.Zero(t, CountValues(`a\.b|c`))
}

func FuzzSetsEqualRegularExpressions(f *testing.F) {
	f.Add(`(a\.b|`, "c.d)", "c-d")
	f.Fuzz(func(t *testing.T, start, end, value string) {
		requireEqualMatches(t, start+strings.Repeat("x|", minValueCount)+end, value)
	})
}

func TestListWithAReplacementCharacterIsASet(t *testing.T) {
	pattern := strings.Repeat("x|", minValueCount) + "a\ufffd|b.\ufffd"
	require.True(t, requireEqualMatches(t, pattern, "a\ufffd", "ab", "bc\ufffd", "b\ufffd\ufffd", "b\ufffdc", "bcc"))
}

// A parse that counts the characters again at each dot takes hours.
func TestValueWithMillionsOfDotsIsParsed(t *testing.T) {
	matcher, err := NewMatcher(labels.MatchRegexp, "query", "a|"+strings.Repeat("é.", 2<<20))
	require.NoError(t, err)
	require.True(t, matcher.Matches(strings.Repeat("éü", 2<<20)))
	require.False(t, matcher.Matches(strings.Repeat("üé", 2<<20)))
}
