package main

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestURLsAreNotTakenForPaths(t *testing.T) {
	for _, line := range []string{
		"import blocks https://host.test/blocks", "import --state-file s3://bucket/state blocks", "serve --data-dir s3://bucket", "serve --rules a.yaml,http://host.test/b.yaml",
	} {
		_, err := newParser(&commandLine{}).Parse(strings.Fields(line))
		require.ErrorContains(t, err, "are not supported; pass a local path", line)
	}
	for _, line := range []string{"backup S3:/backups", "restore gs://backups/first", "restore --verify-only file:///backups", "serve --backup-target https://host.test"} {
		_, err := newParser(&commandLine{}).Parse(strings.Fields(line))
		require.ErrorContains(t, err, "expected a directory or s3://BUCKET/PREFIX", line)
	}
	var commands commandLine
	_, err := newParser(&commands).Parse([]string{"import", "./s3:/blocks", "backup-12:30", "/data/a://b"})
	require.NoError(t, err)
	directory, err := filepath.Abs(".")
	require.NoError(t, err)
	require.Equal(t, []string{directory + "/s3:/blocks", directory + "/backup-12:30", "/data/a://b"}, commands.Import.Paths)
}
