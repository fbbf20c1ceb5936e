package backfill

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/backup"
)

func readSamples(t *testing.T, text string, unitBytes int64) (samples []string, err error) {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	units, err := listTextUnits(t.Context(), path, unitBytes)
	if err != nil {
		return nil, err
	}
	for _, next := range units {
		require.NoError(t, next.read(func(series backup.Series) error {
			for index, timestamp := range series.Timestamps {
				samples = append(samples, fmt.Sprint(series.Labels, series.Values[index], timestamp))
			}
			return nil
		}))
	}
	return samples, nil
}

const exposition = `# HELP size Bytes.
# TYPE size histogram
size_bucket{le="1"} 2 10.5
size_bucket{le="1"} 3 20
{"größe",b="2",a="1"} NaN 30
# EOF
`

func TestUnitSizeAndLineEndingsDoNotChangeTheSamples(t *testing.T) {
	expected := []string{`{__name__="size_bucket", le="1.0"} 2 10500`, `{__name__="size_bucket", le="1.0"} 3 20000`, `{__name__="größe", a="1", b="2"} NaN 30000`}
	for _, text := range []string{exposition, strings.TrimSpace(exposition), "\ufeff" + strings.ReplaceAll(exposition, "\n", "\r\n\r\n")} {
		for _, unitBytes := range []int64{1, 50, textUnitBytes} {
			actual, err := readSamples(t, text, unitBytes)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
}

func TestInvalidTextNamesItsCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                  "does not end with",
		"a 1 1\n":                           "does not end with",
		"a 1 1\n\nb 2\n# EOF\n":             "line 3: the sample of b has no timestamp",
		"a 1 1\na 1 2\na{ 1 3\n# EOF\n":     "line 3: ",
		strings.Repeat("a", 2*maxLineBytes): "line 1 is longer",
	} {
		_, err := readSamples(t, text, 10)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzListTextUnits(f *testing.F) {
	f.Add(exposition)
	f.Fuzz(func(t *testing.T, text string) { _, _ = readSamples(t, text, 20) })
}

func TestUnitsOfALongFileFollowTheTime(t *testing.T) {
	const seriesCount, windowCount, scrapesPerWindow = 40, 4, 720
	var text strings.Builder
	for series := range seriesCount {
		for scrape := range windowCount * scrapesPerWindow {
			fmt.Fprintf(&text, "requests_of_the_service_total{instance=\"%d\"} 1 %d\n", series, scrape*60)
		}
	}
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(text.String()+"# EOF\n"), 0o600))
	units, err := listTextUnits(t.Context(), path, textUnitBytes)
	require.NoError(t, err)
	require.Len(t, units, windowCount)
	for window, next := range units {
		visitedCount := 0
		require.NoError(t, next.read(func(series backup.Series) error {
			require.Len(t, series.Timestamps, scrapesPerWindow)
			require.Equal(t, int64(window)*textWindowWidth, series.Timestamps[0])
			visitedCount++
			return nil
		}))
		require.Equal(t, seriesCount, visitedCount)
	}
}
