package backfill

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/stretchr/testify/require"

	"panedb/internal/backup"
)

// writeBlock returns a new directory with one block: 20 scrapes of one series from start on.
func writeBlock(t *testing.T, start int64, blockLabels string) string {
	directory := t.TempDir()
	writer, err := tsdb.NewBlockWriter(slog.New(slog.DiscardHandler), directory, blockUnitWidth)
	require.NoError(t, err)
	defer writer.Close()
	appender := writer.Appender(t.Context())
	for scrape := range int64(20) {
		_, err := appender.Append(0, labels.FromStrings("__name__", "requests_total", "job", "api"), start+15_000*scrape, float64(scrape))
		require.NoError(t, err)
	}
	require.NoError(t, appender.Commit())
	id, err := writer.Flush(t.Context())
	require.NoError(t, err)
	path := filepath.Join(directory, id.String(), "meta.json")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append([]byte(`{"thanos": {"labels": {`+blockLabels+`}},`), content[1:]...), 0o600))
	return directory
}

// writeTextFile returns a file with the scrapes of one series that isSelected keeps, from startSeconds on.
func writeTextFile(t *testing.T, startSeconds int, isSelected func(scrape int) bool) string {
	path, text := filepath.Join(t.TempDir(), "samples.om"), ""
	for scrape := range 40 {
		if isSelected(scrape) {
			text += fmt.Sprintf("requests_total{job=\"api\"} %d %d\n", scrape, startSeconds+15*scrape)
		}
	}
	require.NoError(t, os.WriteFile(path, []byte(text+"# EOF\n"), 0o600))
	return path
}

func TestTextFilesOfTwoServersDoNotMerge(t *testing.T) {
	writeAll := func(startSeconds int) string { return writeTextFile(t, startSeconds, func(int) bool { return true }) }
	for name, test := range map[string]struct {
		paths    []string
		expected error
	}{
		"two servers":        {[]string{writeAll(0), writeAll(7)}, backup.ErrSourcesMerge},
		"a block and a file": {[]string{writeBlock(t, 0, ""), writeAll(7)}, backup.ErrSourcesMerge},
		"a copy":             {[]string{writeAll(0), writeAll(30)}, nil},
		"consecutive files":  {[]string{writeAll(0), writeAll(592)}, nil},
		"a file fills gaps": {[]string{
			writeTextFile(t, 0, func(scrape int) bool { return scrape%8 != 4 }), writeTextFile(t, 0, func(scrape int) bool { return scrape%8 == 4 }),
		}, nil},
	} {
		units, err := listUnits(t.Context(), Options{Paths: test.paths}, new(backup.Progress))
		require.NoError(t, err)
		_, err = checkSources(t.Context(), units, new(backup.Progress))
		require.ErrorIs(t, err, test.expected, name)
	}
}

func TestDistinctSourcesDoNotMerge(t *testing.T) {
	const hour = 3600_000
	for name, test := range map[string]struct {
		firstLabels, secondLabels string
		secondStart               int64
		externalLabels            map[string]string
		isRefused                 bool
	}{
		"two tenants":                        {`"__org_id__": "a"`, `"__org_id__": "b"`, 7000, nil, true},
		"two tenants at different times":     {`"__org_id__": "a"`, `"__org_id__": "b"`, hour, nil, true},
		"shards of one tenant":               {`"__org_id__": "a", "__ingester_id__": "1"`, `"__org_id__": "a", "__out_of_order__": "true"`, 7000, nil, false},
		"two sites":                          {`"site": "a"`, `"site": "b"`, 7000, nil, false},
		"a flag replaces the label of sites": {`"site": "a"`, `"site": "b"`, hour, map[string]string{"site": "c"}, true},
		"series have the label of sites":     {`"job": "a"`, `"job": "b"`, 7000, nil, true},
		"two servers":                        {"", "", 7000, nil, true},
		"a server and its successor":         {"", `"__org_id__": "a"`, hour + 7000, nil, false},
		"a server and its snapshot":          {"", "", 30_000, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			paths := []string{writeBlock(t, 0, test.firstLabels), writeBlock(t, test.secondStart, test.secondLabels)}
			units, err := listUnits(t.Context(), Options{Paths: paths, ExternalLabels: test.externalLabels}, new(backup.Progress))
			require.NoError(t, err)
			if _, err = checkSources(t.Context(), units, new(backup.Progress)); test.isRefused {
				require.ErrorIs(t, err, backup.ErrSourcesMerge)
			} else {
				require.NoError(t, err)
			}
		})
	}
}
