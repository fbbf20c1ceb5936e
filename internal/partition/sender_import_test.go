package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/store"
)

func TestPagesOfAPairThatTakeTurnsDoubleNoScrapeAtTheirEnds(t *testing.T) {
	const imported = store.BypassLateness | store.Imported | FromArchive
	p := newPairTest(t)
	for page := range int64(3) {
		p.send(imported, listScrapes(1, 15_000, 0, 20*page, 20*page+20)...)
		p.send(imported, listScrapes(2, 15_000, 13_000, 20*page, 20*page+20)...)
	}
	values, _ := p.finishSeries()
	require.Len(t, values, 60)
}
