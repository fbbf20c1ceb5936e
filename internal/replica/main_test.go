package replica

import (
	"flag"
	"testing"

	"panedb/internal/disk"
)

// TestMain disables fsync, except for benchmarks.
// A stopped testNode keeps the page cache, and tests inject the delays and errors of the disk
// through Config.syncLog. A real delay, as while other packages link, would degrade the nodes that they expect to be healthy.
func TestMain(m *testing.M) {
	if flag.Parse(); flag.Lookup("test.bench").Value.String() == "" {
		disk.DisableSyncForTests()
	}
	m.Run()
}
