package harness

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

// GetPaneEnd returns the end of the last pane before the clock, in Unix milliseconds.
func GetPaneEnd() int64 { return time.Now().UnixMilli() / topology.PaneWidth * topology.PaneWidth }

// origin is second 0 of the functions below: a pane boundary two days ago.
var origin = GetPaneEnd() - (48 * time.Hour).Milliseconds()

// ToTimestamp converts seconds since origin to Unix milliseconds.
func ToTimestamp(second int) int64 { return origin + int64(second)*1000 }

// FormatSample returns one line of the text format.
func FormatSample(series string, value float64, second int) string {
	return fmt.Sprintf("%s %g %d\n", series, value, ToTimestamp(second))
}

// FormatCounter returns a sample every 15 s of a counter that rises by 1 per second.
func FormatCounter(series string, firstSecond, lastSecond int) string {
	var text strings.Builder
	for second := firstSecond; second <= lastSecond; second += 15 {
		text.WriteString(FormatSample(series, float64(1000+second), second))
	}
	return text.String()
}

// QueryScalar is Query for an expression that must give one row without labels.
func QueryScalar(t testing.TB, nodeURL, expression string, second int) float64 {
	t.Helper()
	values := Query(t, nodeURL, expression, ToTimestamp(second))
	require.Len(t, values, 1, expression)
	return values["{}"]
}
