package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/fanout/fanouttest"
	"panedb/internal/matrix"
)

func TestOnlyWindowsShareADictionary(t *testing.T) {
	getKey := func(text string) compiler.Fingerprint { return getDictionaryKey(fanouttest.CompileSummary(t, text)) }
	key := getKey(`sum by (pod) (rate(x{code=~"[45].."}[5m]))`)
	require.Equal(t, key, getKey(`sum by (pod) (rate(x{code=~"[45].."}[1h]))`))
	require.NotEqual(t, key, getKey(`sum by (pod) (rate(x{code=~"[23].."}[5m]))`))
	require.NotEqual(t, key, getKey(`sum by (node) (rate(x{code=~"[45].."}[5m]))`))
}

func TestDictionaryIsReplacedOnceAThirdIsUnusedOrMemoryIsShort(t *testing.T) {
	cache := newDictionaryCache(nil)
	receiveHosts := func(from, to int) *cell.Dictionary {
		dictionary, table := cache.getDictionary(1), cell.NewTable(cell.Spec{}, matrix.Steps{Interval: 1, Count: 1})
		for host := from; host < to; host++ {
			table.Add(table.AppendGroups(fanouttest.NewHostSeries("load", host)), 0, 1)
		}
		dictionary.NewReceiver(1).MergeTable(nil, table)
		cache.entries[1].checkAt = time.Time{}
		cache.sweepEntries(cache.entries[1].usedAt, cache.maxBytes)
		return dictionary
	}
	first := receiveHosts(0, 100)
	require.Same(t, first, receiveHosts(40, 140))
	require.Same(t, first, receiveHosts(60, 160))
	second := receiveHosts(60, 160)
	require.Equal(t, 100, second.CountGroups())
	require.Equal(t, dictionaryOverheadBytes+second.GetUnsharedBytes(), cache.account.GetUsedBytes())

	cache.sweepEntries(time.Time{}, dictionaryOverheadBytes)
	require.Empty(t, cache.entries)
	require.Zero(t, cache.account.GetUsedBytes())
}
