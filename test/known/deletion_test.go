package known

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// listExtensionsWithText returns the extensions of the files that have text, also in a Zstandard frame.
func listExtensionsWithText(t *testing.T, directory, text string) (extensions []string) {
	decompressor, err := zstd.NewReader(nil)
	require.NoError(t, err)
	defer decompressor.Close()
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // A directory has none, and a file may be deleted during the walk.
		if start := bytes.Index(content, []byte{0x28, 0xb5, 0x2f, 0xfd}); start >= 0 {
			decoded, _ := decompressor.DecodeAll(content[start:], nil) // The bytes after the frame are an error.
			content = append(content, decoded...)
		}
		if bytes.Contains(content, []byte(text)) {
			extensions = append(extensions, filepath.Ext(path))
		}
		return nil
	})
	return extensions
}

// The tiles are a regression test.
func TestDeletedLabelStaysInIndexFiles(t *testing.T) {
	t.Parallel()
	const secret, hour = "leaked-password", int64(3_600_000)
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 1, "placement": "maintain-all", "epoch-retention": "2s"})
	node, end := cluster.Nodes[0], time.Now().Truncate(time.Minute).Add(-time.Minute).UnixMilli()
	var text strings.Builder
	for timestamp := end - 2*hour; timestamp <= end; timestamp += 15_000 {
		fmt.Fprintf(&text, "load{user=%q} 1 %[2]d\nload{user=\"other\"} 1 %[2]d\n", secret, timestamp)
	}
	harness.Import(t, node.URL, text.String())
	harness.Query(t, node.URL, "load", end)
	queryPanel := func() {
		form := url.Values{"query": {"sum by (user) (rate(load[5m]))"}, "start": {harness.FormatTime(end - 2*hour)}, "end": {harness.FormatTime(end)}, "step": {"15"}}
		harness.GetData(t, node.URL, "/api/v1/query_range", form, new(any))
	}
	harness.WaitUntil(t, func() error {
		if queryPanel(); !slices.Contains(listExtensionsWithText(t, node.DataDirectory(), secret), ".tile") {
			return errors.New("no tile has the label")
		}
		return nil
	})
	restartNode := func() { // It takes a checkpoint.
		node.Stop()
		require.NoError(t, node.Start())
		harness.WaitReady(t, node)
	}
	restartNode()
	for range 3 { // The label is in memory too.
		queryPanel()
	}
	harness.WaitUntil(t, func() error {
		form := url.Values{"match[]": {fmt.Sprintf("{user=%q}", secret)}, "immediate": {"true"}}
		reply, err := harness.Send(http.MethodPost, node.URL+"/api/v1/admin/tsdb/delete_series?"+form.Encode(), "", "Authorization", "Bearer "+cluster.AdminToken)
		if err == nil && reply.Status != http.StatusNoContent {
			err = errors.New(reply.Body)
		}
		return err
	})
	harness.WaitUntil(t, func() error {
		if queryPanel(); slices.Contains(listExtensionsWithText(t, node.DataDirectory(), secret), ".tile") {
			return errors.New("a tile has the label")
		}
		return nil
	})
	restartNode()
	extensions := listExtensionsWithText(t, node.DataDirectory(), secret)
	require.NotContains(t, extensions, ".tile")
	expectBug(t, false, true, slices.Contains(extensions, ".index"))
}
