package ingest

import (
	"flag"
	"testing"

	"panedb/internal/disk"
)

// TestMain disables fsync, except for benchmarks.
// A stopped testNode keeps the page cache, so no test can observe one,
// and one can take longer than Limits.Timeout while other packages link.
func TestMain(m *testing.M) {
	if flag.Parse(); flag.Lookup("test.bench").Value.String() == "" {
		disk.DisableSyncForTests()
	}
	m.Run()
}
