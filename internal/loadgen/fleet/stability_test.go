package fleet

import (
	"crypto/sha256"
	"encoding/hex"
	"runtime"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/require"
)

// Published figures name their seeds, so a seed must give the same requests in every release.
func TestSeedsKeepTheirRequests(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("fused multiply-add changes the last bits of values")
	}
	digest := sha256.New()
	for _, config := range []Config{{Seed: 1, Hosts: 4, SeriesPerHost: 100, ExporterSeries: 1, Interval: 20_000}, {Seed: 1, Hosts: 12, IsKubernetes: true, PodChurn: 10}} {
		f, err := New(config)
		require.NoError(t, err)
		encoder := NewEncoder(f, 2)
		for index := range f.Targets {
			for _, segment := range []Segment{{Queue: WholeScrape}, {Queue: 1}, {ScrapeCount: 12}} {
				segment.Target, segment.Number = &f.Targets[index], 60_000_000
				_, body, _ := encoder.EncodeRequest(nil, []Segment{segment})
				decoded, err := snappy.Decode(nil, body)
				require.NoError(t, err)
				digest.Write(decoded)
			}
		}
	}
	require.Equal(t, "7473df37f5784a34e6f032b443c9e2a2e7e1f002b5e7469851c1daface6603e9", hex.EncodeToString(digest.Sum(nil)))
}
