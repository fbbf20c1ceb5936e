package query_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"regexp/syntax"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
)

// TestCorpus evaluates real expressions, from the JSON Lines file named by
// PANEDB_QUERY_CORPUS, on data generated to match their selectors.
func TestCorpus(t *testing.T) {
	path := os.Getenv("PANEDB_QUERY_CORPUS")
	if path == "" {
		t.Skip(`set PANEDB_QUERY_CORPUS to a file with one {"expr": "..."} per line`)
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var total, agreeing, nonEmpty, native atomic.Int64
	t.Run("line", func(t *testing.T) {
		for line := range bytes.Lines(bytes.TrimSpace(content)) {
			var entry struct{ Expr string }
			require.NoError(t, json.Unmarshal(line, &entry))
			t.Run(fmt.Sprint(total.Add(1)), func(t *testing.T) {
				t.Parallel()
				isNonEmpty, isNative := checkCorpusExpression(t, entry.Expr)
				for counter, isCounted := range map[*atomic.Int64]bool{&agreeing: true, &nonEmpty: isNonEmpty, &native: isNative} {
					if isCounted {
						counter.Add(1)
					}
				}
			})
		}
	})
	getShare := func(counter *atomic.Int64) float64 { return 100 * float64(counter.Load()) / float64(total.Load()) }
	t.Logf("%d expressions: %.2f%% agree with Prometheus, %.2f%% are non-empty, %.2f%% read raw samples only through native operators",
		total.Load(), getShare(&agreeing), getShare(&nonEmpty), getShare(&native))
	require.GreaterOrEqual(t, getShare(&nonEmpty), 80.0)
	require.GreaterOrEqual(t, getShare(&native), 95.0)
}

const (
	corpusEnd      = querytest.HistoryStart
	corpusDuration = 30 * 60_000
	corpusAttempts = 4
)

// checkCorpusExpression tries data sets until one gives a non-empty answer. The
// answers must agree on all of them, both rebuilt and maintained.
func checkCorpusExpression(t *testing.T, text string) (isNonEmpty, isNative bool) {
	expression, err := compiler.Parser().ParseExpr(text)
	require.NoError(t, err)
	request := query.Request{Query: text, Start: corpusEnd - corpusDuration - 60_000, End: corpusEnd, Step: 30_000}
	if expression.Type() == parser.ValueTypeMatrix {
		request = query.Request{Query: text}
	}
	for attempt := 0; attempt < corpusAttempts && !isNonEmpty; attempt++ {
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, PartitionCount: 3})
		loadCorpusData(cluster, expression, uint64(attempt))
		expected := cluster.Reference.Evaluate(t.Context(), request)
		result, err := querytest.Run(t.Context(), cluster.Engines[0], request)
		require.NoError(t, querytest.CompareAnswer(expected, result, err, 1e-9), text)
		isNonEmpty = err == nil && (len(result.Samples) > 0 || result.Matrix != nil && result.Matrix.RowCount() > 0)

		var shared []compiler.Summary
		for _, needed := range querytest.ListSummaries(text) {
			candidates := compiler.Candidates(needed)
			shared = append(shared, candidates[len(candidates)-1])
		}
		cluster.SetMaintained(150, shared...)
		cluster.WaitWarm()
		require.Equal(t, querytest.FormatData(result, err), querytest.FormatData(querytest.Run(t.Context(), cluster.Engines[0], request)), text)

		plan, err := cluster.Engines[0].Compile(t.Context(), text)
		require.NoError(t, err)
		isNative = !plan.ReadsRawSamples()
	}
	return isNonEmpty, isNative
}

// loadCorpusData gives each selector three series. All series with one index
// share their labels wherever the matchers allow, so that joins find partners.
func loadCorpusData(cluster *querytest.Cluster, expression parser.Expr, attempt uint64) {
	names, selectors := map[string]bool{"instance": true, "job": true}, []*parser.VectorSelector{}
	hasRanking := false
	parser.Inspect(expression, func(node parser.Node, _ []parser.Node) error {
		var used []string
		switch node := node.(type) {
		case *parser.VectorSelector:
			selectors = append(selectors, node)
		case *parser.AggregateExpr:
			used, hasRanking = node.Grouping, hasRanking || node.Op == parser.TOPK || node.Op == parser.BOTTOMK
		case *parser.BinaryExpr:
			if node.VectorMatching != nil {
				used = slices.Concat(node.VectorMatching.MatchingLabels, node.VectorMatching.Include)
			}
		}
		for _, name := range used {
			names[name] = name != "le" && name != "__name__"
		}
		return nil
	})
	for index := range 3 {
		common := map[string]string{}
		for name, isUsed := range names {
			if isUsed {
				common[name] = fmt.Sprintf("%s-%d", name, index+1)
			}
		}
		for _, selector := range selectors {
			satisfyMatchers(common, selector.LabelMatchers, index)
		}
		delete(common, "le")
		for _, selector := range selectors {
			own := maps.Clone(common)
			delete(own, "__name__")
			satisfyMatchers(own, selector.LabelMatchers, index)
			appendCorpusSeries(cluster, own, selector.OriginalOffset.Milliseconds(), attempt, hasRanking)
		}
	}
	cluster.Publish(corpusEnd)
}

// satisfyMatchers changes the values in set that matchers reject.
func satisfyMatchers(set map[string]string, matchers []*labels.Matcher, index int) {
	for _, matcher := range matchers {
		isAccepted := func(value string) bool {
			return !slices.ContainsFunc(matchers, func(other *labels.Matcher) bool { return other.Name == matcher.Name && !other.Matches(value) })
		}
		values := []string{set[matcher.Name], fmt.Sprintf("%s-%d", matcher.Name, index+1)}
		if pattern, err := syntax.Parse(matcher.Value, syntax.Perl); err == nil && matcher.Type == labels.MatchRegexp {
			values = append(values, generateMatch(pattern, index))
		}
		values = append(values, matcher.Value, "")
		if found := slices.IndexFunc(values, isAccepted); found >= 0 {
			set[matcher.Name] = values[found]
		}
	}
}

// generateMatch returns a text that pattern accepts.
func generateMatch(pattern *syntax.Regexp, index int) string {
	switch pattern.Op {
	case syntax.OpLiteral:
		return string(pattern.Rune)
	case syntax.OpCharClass:
		return string(pattern.Rune[0])
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return fmt.Sprint(index)
	case syntax.OpAlternate:
		return generateMatch(pattern.Sub[index%len(pattern.Sub)], index)
	case syntax.OpRepeat:
		return strings.Repeat(generateMatch(pattern.Sub[0], index), pattern.Min)
	}
	var text strings.Builder
	for _, part := range pattern.Sub {
		text.WriteString(generateMatch(part, index))
	}
	return text.String()
}

// appendCorpusSeries appends one series, or one classic histogram. Its level
// changes every few minutes, over many magnitudes, so that thresholds fire.
// Prometheus breaks ties in rankings at random, so those get distinct values.
func appendCorpusSeries(cluster *querytest.Cluster, set map[string]string, offset int64, attempt uint64, avoidTies bool) {
	name, bounds := set["__name__"], []string{set["le"]}
	if strings.HasSuffix(name, "_bucket") && set["le"] == "" {
		bounds = []string{"0.1", "1", "1000", "+Inf"}
	}
	hash := fnv.New64()
	fmt.Fprint(hash, set)
	random := rand.New(rand.NewPCG(hash.Sum64(), attempt))
	isCounter := attempt != 1 && slices.ContainsFunc([]string{"_total", "_count", "_sum", "_bucket"}, func(suffix string) bool { return strings.HasSuffix(name, suffix) })
	level, totals := 0.0, make([]float64, len(bounds))
	for index := range corpusDuration / 20_000 {
		if index%12 == 0 {
			level = math.Pow(10, float64(random.IntN(14)-3)) * (1 + random.Float64())
			if !avoidTies && random.IntN(2) == 0 {
				level = float64(random.IntN(5)) / 2
			}
		}
		value := level
		if level != math.Floor(2*level)/2 {
			value *= 1 + random.Float64()
		}
		for i, bound := range bounds {
			if !isCounter {
				totals[i] = 0
			}
			totals[i] += value * float64(i+1)
			set["le"] = bound
			cluster.Append(labels.FromMap(set).WithoutEmpty(), corpusEnd-offset-corpusDuration+int64(index)*20_000+1234, totals[i])
		}
	}
}
