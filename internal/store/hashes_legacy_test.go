package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"panedb/internal/serieskey"
	"panedb/internal/tenant"
)

// The XXH3 hash of markedKey is one that a series of another tenant than the anonymous one can have.
var markedKey = serieskey.AppendLabel(nil, "__name__", "marked")

func TestXXH3HashOfAnAnonymousKeyResolvesOnlyToAnAnonymousSeries(t *testing.T) {
	for name, storedKey := range map[string][]byte{"earlier release": markedKey, "crafted collision": tenant.MustParse("a").AppendLabel(newTestKey("0", 0))} {
		t.Run(name, func(t *testing.T) {
			s := openTestStore(t, Options{})
			storedID, _ := s.writer.memtable.AddSeries(storedKey, xxh3.Hash128(markedKey), nil)
			s.writer.nextID++
			s.appendScrape(1000, []SeriesID{storedID}, Saved)
			s.checkpoint()
			s.reopen()
			resolveMarkedKey := func() SeriesID {
				var ids [1]SeriesID
				s.Resolve([]serieskey.Hash{serieskey.Sum(markedKey)}, nil, ids[:])
				return ids[0]
			}
			expectedID := storedID
			if name == "crafted collision" {
				require.Equal(t, NoSeries, resolveMarkedKey())
				expectedID++
			} else {
				require.Equal(t, storedID, resolveMarkedKey())
			}
			require.Equal(t, expectedID, s.CreateSeries(markedKey))
			require.Equal(t, expectedID, resolveMarkedKey())
		})
	}
}
