package rewrite

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
)

func TestExpansionIsBoundedInTextAndDepth(t *testing.T) {
	rules := map[string][]*Rule{}
	addRule := func(name, text string) {
		rules[name] = []*Rule{{Name: name, Tree: parseExpression(t, text), TextLength: len(text), Interval: 15_000, IsExpandable: true}}
	}
	addRule("wide", `sum(up{instance="`+strings.Repeat("a", 100_000)+`"})`)
	for level := range 20 {
		addRule(fmt.Sprint("level", level+1), strings.Repeat("abs(", 400)+fmt.Sprint("level", level)+strings.Repeat(")", 400))
	}
	for _, text := range []string{strings.Repeat("wide + ", 200) + "wide", "level20"} {
		expansion := Expand(parseExpression(t, text), 15_000, func(matchers []*labels.Matcher) []*Rule { return rules[compiler.FindMetricName(matchers)] })
		require.NotEmpty(t, expansion.Expanded)
		require.NotEmpty(t, expansion.Remaining)
		require.Less(t, len(expansion.Text), 2*maxExpandedBytes)
		require.Less(t, compiler.MeasureText(expansion.Text).Depth, 2*maxExpandedDepth)
	}
}
