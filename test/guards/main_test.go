// Package guards tests the credentials and the limits of real nodes.
package guards

import (
	"testing"

	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
