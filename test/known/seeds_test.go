package known

import (
	"os/exec"
	"strings"
	"testing"
)

// S2. The simulated senders belong to the tests of internal/watermark, whose default seeds end before this one.
func TestSlowSenderWithALongBackoffLosesSamples(t *testing.T) {
	t.Parallel()
	output, err := exec.Command("go", "test", "panedb/internal/watermark", "-run", "^TestNoFaultCountsAgainstASender$/^15431$", "-seeds", "15432").CombinedOutput()
	t.Logf("%.2000s", output)
	actual := "passes"
	if strings.Contains(string(output), "--- FAIL: TestNoFaultCountsAgainstASender/15431") {
		actual = "fails"
	} else if err != nil {
		actual = err.Error()
	}
	expectBug(t, "passes", "fails", actual)
}
