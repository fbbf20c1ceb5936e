// Package longtest selects the tests of `go test -short`.
//
// A test that takes over about 2 s calls Skip. The fixtures that start a cluster call it for their
// tests, and each package exempts one or two of those with Exempt.
package longtest

import (
	"strings"
	"sync"
	"testing"
)

// exemptNames holds the names of the top-level tests that have called Exempt.
var exemptNames sync.Map

// Skip skips t under -short, unless its top-level test has called Exempt.
func Skip(t testing.TB) {
	t.Helper()
	if _, isExempt := exemptNames.Load(getTopLevelName(t)); testing.Short() && !isExempt {
		t.Skip("a long test; run it without -short")
	}
}

// Exempt makes a top-level test and its subtests run under -short, even if their fixtures call Skip.
func Exempt(t testing.TB) { exemptNames.Store(getTopLevelName(t), true) }

func getTopLevelName(t testing.TB) string {
	name, _, _ := strings.Cut(t.Name(), "/")
	return name
}
