// Package lifecycle tests starting, stopping and killing node processes.
package lifecycle

import (
	"testing"

	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
