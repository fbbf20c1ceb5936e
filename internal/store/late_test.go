package store

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"panedb/internal/tenant"

	"github.com/stretchr/testify/require"
)

// BenchmarkLateChanges lists a backlog of 20 scrapes of 100,000 series.
func BenchmarkLateChanges(b *testing.B) {
	s := openTestStore(b, Options{})
	s.advance(testStartTime + 9*minute)
	from := s.epoch
	for host := range int64(2000) {
		ids := s.createHost(fmt.Sprint(host), 50)
		rand.New(rand.NewPCG(1, 2)).Shuffle(len(ids), reflect.Swapper(ids))
		for scrape := range int64(20) {
			s.appendScrape(testStartTime+scrape*15_000+host, ids, Saved)
		}
	}
	s.advance(from.Watermark)
	for _, source := range []string{"head", "block"} {
		b.Run(source, func(b *testing.B) {
			reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
			require.NoError(b, err)
			defer reader.Close()
			for b.Loop() {
				changes, err := reader.ListLateChanges("", from, reader.Epoch())
				require.True(b, err == nil && len(changes) == 100_000)
			}
		})
		s.checkpoint()
	}
}
