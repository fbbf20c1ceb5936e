package graph

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
)

type encodedQuery struct {
	Query
	encoded []byte
}

func (q encodedQuery) Encode() []byte { return q.encoded }

func TestAnswerCountsTheQueryThatItKeeps(t *testing.T) {
	g := &Graph{account: budget.New(1<<30).NewAccount("graph", budget.ClassRead)}
	kept := &answer{lastRequest: Request{Query: encodedQuery{encoded: make([]byte, 1<<20)}}}
	kept.version.Store(emptyVersion)
	g.countBytes(kept)
	require.Greater(t, g.account.GetUsedBytes(), int64(1<<20))
}
