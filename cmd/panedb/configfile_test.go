package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/node"
)

func loadConfig(t *testing.T, content string, arguments ...string) (node.Config, error) {
	path := filepath.Join(t.TempDir(), "config.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	var commands commandLine
	if _, err := newParser(&commands).Parse(append([]string{"serve", "--config", path}, arguments...)); err != nil {
		return node.Config{}, err
	}
	return commands.Serve.buildConfig()
}

func TestConfigFileSetsFlagsAndCommandLineOverridesIt(t *testing.T) {
	for _, content := range []string{
		"retention: 2d\nsummary-memory: 0\nmemory-limit: 10GB\npartitions: 3\nzone: a\ninitial-peers: [127.0.0.1:1]\n",
		"\ufeff---\r\n# comment\r\n\r\nretention: '48h'\r\nsummary-memory: 0 B\r\nmemory-limit: 10000000000\r\npartitions: \"3\"\r\njoin:\r\nzone: a\r\ninitial-peers: 127.0.0.1:1\r\n---\r\n",
	} {
		config, err := loadConfig(t, content, "--zone", "b")
		require.NoError(t, err)
		require.Equal(t, 48*time.Hour, config.Cluster.Retention)
		require.Zero(t, config.SummaryMemory)
		require.EqualValues(t, 1e9, config.QueryLimits.MaxMemoryBytes)
		require.Equal(t, 3, config.Cluster.PartitionCount)
		require.Equal(t, "b", config.Cluster.Zone)
		require.Equal(t, []string{"127.0.0.1:1"}, config.Cluster.InitialPeers)
		require.Equal(t, "127.0.0.1:9090", config.ListenAddress)
	}
}

func TestBadConfigNamesTheCause(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("key", []byte("short\n"), 0o600))
	for content, expected := range map[string]string{
		"zone: a\nretension: 1d\n":      `config.yaml:2: unknown option "retension"`,
		"\nretention: two days\n":       `config.yaml:2: option "retention"`,
		"summary-memory: a lot\n":       `expected a size such as 512MiB`,
		"zone: a\nzone: b\n":            `line 2: mapping key "zone" already defined`,
		"zone: a\n---\nzone: b\n":       `a second YAML document`,
		"zone: a\n---\n---\nzone: b\n":  `a second YAML document`,
		"zone: a\n---\nzone: [\n":       `a second YAML document`,
		"retention-size: 1,5TB\n":       `expected a size such as 512MiB`,
		"max-write-size: 100.000\n":     `expected a size such as 512MiB`,
		"replica-label:\n":              `option "replica-label": no value`,
		"placement: sometimes\n":        `--placement must be one of`,
		"listen: 0.0.0.0:9090\n":        `--allow-anonymous`,
		"peer-listen: 0.0.0.0:1\n":      `set --peer-advertise`,
		"max-label-value-length: 16MiB": `must be at most 16777215 bytes`,
		"join: [127.0.0.1:1]\n":         `require --cluster-key-file`,
		"cluster-key-file: key\n":       `--cluster-key-file has 5 bytes`,
		"read-token-file: /absent\n":    `/absent: no such file`,
	} {
		_, err := loadConfig(t, content)
		require.ErrorContains(t, err, expected)
	}
}
