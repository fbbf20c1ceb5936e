// Package known shows the bugs that are still open. docs/known-issues.md lists them.
//
// Each test passes while its bug exists, and fails once it is gone: then move the case beside its
// cause as an ordinary test, and remove it from that list.
package known

import (
	"testing"

	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// expectBug fails the test if actual has become correct, or is not the known wrong value either.
func expectBug[Value comparable](t *testing.T, correct, known, actual Value) {
	t.Helper()
	switch actual {
	case known:
		t.Logf("expected failure: got %v, the correct value is %v", actual, correct)
	case correct:
		t.Errorf("unexpected pass: got the correct value %v, so the bug is fixed", actual)
	default:
		t.Errorf("got %v, neither the correct value %v nor the known wrong value %v", actual, correct, known)
	}
}
