package compiler

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"
)

func measureLiveHeap() int64 {
	runtime.GC()
	runtime.GC() // The pool of parsers keeps their input for one more cycle.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestTreesAndCachedPatternsDoNotKeepTheirTexts(t *testing.T) {
	const textCount, commentBytes = 32, 1 << 20
	var roots []parser.Expr
	before := measureLiveHeap()
	for index := range textCount {
		text := fmt.Sprintf(`sum by (a) (x{b="c", d=~"%d.+"}) / on (a) group_left (e) label_replace(y, "f", "g", "", "") #`, index)
		root, err := parseExpression(text + strings.Repeat("x", commentBytes))
		require.NoError(t, err)
		roots = append(roots, root)
	}
	require.Less(t, measureLiveHeap()-before, int64(textCount*commentBytes/4))
	runtime.KeepAlive(roots)
}

func TestTextBytesIncludeTheGrouping(t *testing.T) {
	require.Greater(t, Summary{Local: "up", Grouping: []string{strings.Repeat("a", 1000)}}.MeasureTextBytes(), 1000)
}
