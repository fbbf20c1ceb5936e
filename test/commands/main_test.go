// Package commands tests the commands that run several nodes, and the files in deploy.
package commands

import (
	"testing"

	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
