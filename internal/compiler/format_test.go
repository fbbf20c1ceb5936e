package compiler_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/query/querytest"
)

// describeNodes lists the nodes of a text in prefix order, with resolved durations and without parentheses.
func describeNodes(text string) (nodes []string, err error) {
	tree, err := compiler.Parser().ParseExpr(text)
	if err == nil {
		tree, err = promql.PreprocessExpr(tree, time.Unix(1000, 0), time.Unix(2000, 0), 7*time.Second)
	}
	if err != nil {
		return nil, err
	}
	parser.Inspect(tree, func(node parser.Node, _ []parser.Node) error {
		switch node := node.(type) {
		case *parser.NumberLiteral:
			nodes = append(nodes, fmt.Sprint(node.Val))
		case *parser.StringLiteral:
			nodes = append(nodes, node.String())
		case *parser.VectorSelector:
			var matchers []string
			for _, matcher := range node.LabelMatchers {
				matchers = append(matchers, matcher.String())
			}
			slices.Sort(matchers)
			nodes = append(nodes, fmt.Sprint(matchers, node.OriginalOffset, &parser.VectorSelector{Timestamp: node.Timestamp, Anchored: node.Anchored, Smoothed: node.Smoothed}))
		case *parser.MatrixSelector:
			nodes = append(nodes, node.Range.String())
		case *parser.SubqueryExpr:
			nodes = append(nodes, fmt.Sprint(node.Range, node.Step, node.OriginalOffset, &parser.VectorSelector{Timestamp: node.Timestamp}))
		case interface{ ShortString() string }:
			nodes = append(nodes, fmt.Sprintf("%T %s", node, node.ShortString()))
		}
		return nil
	})
	return nodes, nil
}

func requireExactFormat(t *testing.T, text string) (isValid bool) {
	expected, err := describeNodes(text)
	if err != nil {
		return false
	}
	tree, _ := compiler.Parser().ParseExpr(text)
	formatted := compiler.FormatExpression(tree)
	actual, err := describeNodes(formatted)
	require.NoError(t, err, "%s is formatted as %s", text, formatted)
	require.Equal(t, expected, actual, "%s is formatted as %s", text, formatted)
	return true
}

// Prometheus's printer changes each of these.
var rareExpressions = []string{
	`x[1.0005]`, `x[0.0005]`, `x offset -0.0005`, `x offset 200d3ms`, `x offset +(1m) * 2`, `x offset --1m * 2`, `-x offset +(1m) * 2`, `2 ^ x offset +(1m) * 2`,
	`x > 4100ms`, `quantile(1001ms, clamp_min(x, -8200ms))`, `x[4100ms * 10:8200ms / 2] offset (2 * 2010ms)`, `x offset -max_of(step(), 4100ms)`,
	`sum by ("inf", "NaN") (x)`, `sum without ("without") (x)`, `x * on ("inf") group_left ("nan") y`, `x{a="\ufffd"}`, `inf ^ 0`, `x[(-2) ^ 2]`,
}

func TestFormattedExpressionsParseToTheSameTree(t *testing.T) {
	for _, text := range rareExpressions {
		require.True(t, requireExactFormat(t, text), text)
	}
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	var generateDuration func(depth int) string
	generateDuration = func(depth int) string {
		if depth == 0 {
			return pick("step()", "range()", "2", "1m", fmt.Sprint(random.Int64N(1<<random.IntN(43)), "ms"), fmt.Sprint(random.Float64()*float64(int64(1)<<random.IntN(33))))
		}
		left, right := generateDuration(depth-1), generateDuration(random.IntN(depth))
		return pick("+"+left, "-"+left, "("+left+")", left+pick("+", "-", "*", "/", "%", "^")+right, "min_of("+left+","+right+")")
	}
	validCount := 0
	for range 10_000 {
		template := pick("x[%s]", "x[1h:%s]", "x offset %s * 2", "1 - -x offset %s ^ 2", "x offset %s [5m:]", "x[5m:] @ 1.5 offset %s")
		for _, text := range []string{fmt.Sprintf(template, generateDuration(random.IntN(4))), querytest.Generator{Random: random, IsExtreme: true}.GenerateQuery(2)} {
			if requireExactFormat(t, text) {
				validCount++
			}
		}
	}
	require.Greater(t, validCount, 15_000)
}

func FuzzFormatExpression(f *testing.F) {
	for _, text := range rareExpressions {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) { requireExactFormat(t, text) })
}
