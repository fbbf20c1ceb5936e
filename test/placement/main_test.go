// Package placement tests that changes of placement in a running cluster change no answer.
package placement

import (
	"testing"

	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
