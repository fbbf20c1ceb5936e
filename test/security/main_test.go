// Package security tests the tokens and TLS of real nodes.
package security

import (
	"testing"

	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
