package graph

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
)

func TestPrefetchedResultsOutlastValuableNodes(t *testing.T) {
	const limit, resultBytes, smallCount = 1 << 20, 40 << 10, 10
	g := New(Config{Now: time.Now})
	addAnswer := func(rowCount int64, nodes ...*node) *answer {
		added := &answer{key: answerKey{root: compiler.NewNodeID(fmt.Sprint(len(g.answers)))}, nodes: nodes, rowCount: rowCount, isMeasured: true}
		added.usage, added.lastRequest = usage{time.Now(), 15 * time.Second}, Request{Steps: matrix.Steps{Interval: 15_000, Count: 40}, FetchesSources: true}
		added.version.Store(&version{points: emptyVersion.points, bytes: resultBytes})
		g.answers[added.key] = added
		return added
	}
	for range smallCount {
		addAnswer(10)
	}
	join := &node{answerCount: 1}
	join.bytes.Store(limit - 3*resultBytes)
	large := addAnswer(100_000, join)
	g.selectAnswers(limit, 0)
	require.Len(t, g.answers, smallCount+1)
	require.Nil(t, large.nodes)

	for range 2 * smallCount { // Results beyond their share compete by value.
		addAnswer(10)
	}
	g.selectAnswers(limit, 0)
	require.LessOrEqual(t, g.account.GetUsedBytes(), int64(limit))
	require.Contains(t, g.answers, large.key)
}
