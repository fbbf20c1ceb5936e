// Package clients tests a cluster with the programs and libraries that users run.
package clients

import (
	"testing"

	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
