// Package limits tests the request limits and the memory limit of real nodes.
package limits

import (
	"testing"

	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
