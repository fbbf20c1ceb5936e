package index

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"panedb/internal/serieskey"
	"panedb/internal/tenant"
)

func TestLabelWithTheHashOfAnotherGetsItsOwnPair(t *testing.T) {
	memtable := NewMemtable(0)
	ownerKey, craftedKey := serieskey.AppendLabel(nil, tenant.Label, "a"), serieskey.AppendLabel(nil, "crafted", "x")
	memtable.AddSeries(ownerKey, serieskey.Sum(ownerKey), nil)
	memtable.pairByHash[xxh3.Hash128(craftedKey)] = memtable.pairByHash[xxh3.Hash128(ownerKey)]
	id, _ := memtable.AddSeries(craftedKey, serieskey.Sum(craftedKey), nil)
	require.Equal(t, []string{"x", ""}, []string{memtable.FindLabelValue(id, "crafted"), memtable.FindLabelValue(id, tenant.Label)})
	pair, found := memtable.findPair("crafted", "x")
	require.True(t, found)
	require.Equal(t, "x", memtable.GetPairValue(pair))
}
