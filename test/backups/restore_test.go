package backups

import (
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/backup/bucket/buckettest"
	"panedb/internal/localcluster"
	"panedb/test/harness"
)

func TestBackupsInS3RestoreByFilesAndBySamples(t *testing.T) {
	t.Parallel()
	checkRoundTrip(newSite(t))
}

// startSeaweedFS returns a site with a real S3 server, which checks signatures and checksums.
func startSeaweedFS(t *testing.T) *site {
	program, port := harness.FindProgram(t, "weed"), harness.ReservePorts(t)
	identities := harness.WriteFile(t, "s3.json", fmt.Sprintf(
		`{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`, buckettest.AccessKeyID, buckettest.SecretKey))
	sockets := t.TempDir()
	arguments := []string{
		"server", "-s3", "-dir=" + t.TempDir(), "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3.ip.bind=127.0.0.1", "-master.telemetry=false", "-s3.config=" + identities,
		"-master.volumeSizeLimitMB=64", "-volume.max=100", "-volume.preStopSeconds=0", "-s3.port.iceberg=0",
		"-filer.localSocket=" + filepath.Join(sockets, "filer"), "-s3.localSocket=" + filepath.Join(sockets, "s3"),
	}
	for index, name := range []string{"master", "volume", "filer", "s3"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", name, port+2*index), fmt.Sprintf("-%s.port.grpc=%d", name, port+2*index+1))
	}
	s := newSiteAt(t, "http://"+harness.FormatAddress(port+6))
	harness.StartProgram(t, "env", append(append(s.variables[:len(s.variables):len(s.variables)], program), arguments...)...)
	harness.WaitUntil(t, func() error { return buckettest.CreateBucket(t.Context(), "http://"+harness.FormatAddress(port+6)) })
	return s
}

func TestBackupsInSeaweedFS(t *testing.T) {
	t.Parallel()
	s := startSeaweedFS(t)
	source := checkRoundTrip(s)

	command := s.newCommand(source.URLs()[0], source.AdminToken, "backup", s3Target)
	command.Env = append(command.Env, "AWS_SECRET_ACCESS_KEY=wrong")
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "status 403 SignatureDoesNotMatch")
}

func readEpoch(s *site, cluster *localcluster.Cluster) uint64 {
	epoch, err := strconv.ParseUint(s.send(http.MethodGet, cluster.URLs()[0]+"/api/v1/query?query=1&time=1", "", "anonymous").Header.Get("X-Panedb-Epoch"), 10, 64)
	require.NoError(s.t, err)
	return epoch
}

func checkRoundTrip(s *site) (source *localcluster.Cluster) {
	t := s.t
	source = s.startCluster(3, map[string]any{"partitions": 4})
	target := s.startCluster(2, map[string]any{"partitions": 4, "replicas": 2, "placement": "maintain-all"})
	// The target skips epochs only if the backup's is ahead of its own, so the source gets one that no running time reaches.
	s.send(http.MethodPost, source.URLs()[0]+"/api/v1/admin/backup/update", `{"lastEpoch": 1000000}`, "anonymous", "Authorization", "Bearer "+source.AdminToken)
	// Each partition must get one block. Later ones merge at random, and are then uploaded again. So the history
	// fits a head, and has one request, since the first watermark causes a checkpoint too.
	s.writeHistoryInParts(source, "anonymous", 500, 200, math.MaxInt)
	s.writeHistory(source, "blue", 20, 5)
	expected := map[string][]string{"anonymous": s.readAnswers(source, "anonymous"), "blue": s.readAnswers(source, "blue")}
	require.NotEqual(t, expected["anonymous"], expected["blue"])
	firstBytes := s.parseTransferredBytes(s.requireCommand(source, "backup", s3Target))
	s.writeText(source, "anonymous", fmt.Sprintf("later{instance=\"h1\"} 1 %d\n", s.end))
	require.Less(t, s.parseTransferredBytes(s.requireCommand(source, "backup", s3Target, "--relay")), firstBytes/10)
	ids := s.listBackups(source, s3Target)
	require.Len(t, ids, 2)
	require.Regexp(t, `Last backup +\d+s old, `+ids[1]+" in "+s3Target, s.readStatus(source))

	// The target has answered for its empty partitions.
	for range 3 {
		require.NotContains(t, s.getData(target.URLs()[1], "anonymous", "/api/v1/query_range", s.newRangeQuery(`sum(load) or sum(total)`)), "values")
	}
	require.Contains(t, s.requireCommand(target, "restore", s3Target), "Installed 4 partitions")
	require.Greater(t, readEpoch(s, target), readEpoch(s, source))
	require.Contains(t, harness.SendUntilAvailable(t, http.MethodGet, target.URLs()[0]+"/api/v1/status/tenants", "").Body, "blue")
	for range 2 {
		for name, answers := range expected {
			require.Equal(t, answers, s.readAnswers(target, name))
		}
		require.Len(t, harness.Query(t, target.URLs()[0], "later", s.end), 1)
		restartNodes(t, target.Nodes...)
		harness.WaitReady(t, target)
	}
	require.Less(t, s.parseTransferredBytes(s.requireCommand(target, "backup", s3Target, "--keep", "1")), firstBytes/10)
	require.Len(t, s.listBackups(source, s3Target), 3, "a cluster prunes only its own backups")

	// A finished install does not stand for samples that were deleted since.
	s.send(http.MethodPost, target.URLs()[0]+"/api/v1/admin/tsdb/delete_series?"+url.Values{"match[]": {`{instance="h1"}`}}.Encode(), "", "anonymous", "Authorization", "Bearer "+target.AdminToken)
	require.NotContains(t, s.requireCommand(target, "restore", s3Target, "--backup", ids[1]), "Installed")
	require.Equal(t, expected["anonymous"], s.readAnswers(target, "anonymous"))

	other := s.startCluster(1, map[string]any{"partitions": 4})
	s.requireCommand(other, "restore", s3Target, "--backup", ids[0], "--tenant", "blue")
	require.Equal(t, expected["blue"], s.readAnswers(other, "blue"))
	require.Empty(t, harness.Query(t, other.URLs()[0], "load", s.end))
	s.requireCommand(other, "restore", s3Target, "--backup", ids[0])
	require.Equal(t, expected["anonymous"], s.readAnswers(other, "anonymous"))
	require.Empty(t, harness.Query(t, other.URLs()[0], "later", s.end))
	output, err := s.runCommand(other, "restore", s3Target, "--tenant", "green")
	require.Error(t, err)
	require.Contains(t, output, `has no tenant "green"`)
	for _, cluster := range []*localcluster.Cluster{source, target, other} {
		requireNoCredentials(s, cluster)
	}
	return source
}

func requireNoCredentials(s *site, cluster *localcluster.Cluster) {
	status := s.readStatus(cluster, "--json")
	for _, node := range cluster.Nodes {
		log, err := os.ReadFile(node.LogPath())
		require.NoError(s.t, err)
		require.NotRegexp(s.t, buckettest.AccessKeyID+"|"+buckettest.SecretKey+"|Signature=|"+cluster.AdminToken, status+string(log))
	}
}

func TestRestoreOfADamagedBackupSavesNothing(t *testing.T) {
	t.Parallel()
	s, directory := newSite(t), t.TempDir()
	source, byFiles, bySamples := s.startCluster(1, map[string]any{"partitions": 2}), s.startCluster(1, map[string]any{"partitions": 2}), s.startCluster(1, map[string]any{"partitions": 1})
	s.writeHistory(source, "anonymous", 32, 10)
	expected := s.readAnswers(source, "anonymous")
	s.requireCommand(source, "backup", directory)
	chunks, _ := filepath.Glob(filepath.Join(directory, "chunks", "*", "*"))
	manifests, _ := filepath.Glob(filepath.Join(directory, "backups", "*"))
	require.Len(t, chunks, 6, "each partition has a descriptor, an index and a block")
	flipBit := func(path string) error {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[len(content)/2] ^= 1
		return os.WriteFile(path, content, 0o600)
	}
	for _, path := range append(chunks, manifests...) {
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotContains(t, string(original), source.AdminToken)
		for _, damage := range []func(string) error{flipBit, func(path string) error { return os.Truncate(path, 10) }, os.Remove} {
			require.NoError(t, damage(path))
			// A node keeps the chunks that it has staged, and would not read those again.
			for _, node := range byFiles.Nodes {
				require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory(), "backup")))
			}
			for _, command := range []*exec.Cmd{
				s.newCommand(byFiles.URLs()[0], byFiles.AdminToken, "restore", directory, "--verify-only"),
				s.newCommand(byFiles.URLs()[0], byFiles.AdminToken, "restore", directory),
				s.newCommand(bySamples.URLs()[0], bySamples.AdminToken, "restore", directory),
			} {
				output, err := command.CombinedOutput()
				require.Error(t, err, "%s", output)
				require.Regexp(t, filepath.Base(path)+"|no complete backup", string(output))
			}
			require.NoError(t, os.WriteFile(path, original, 0o600))
		}
	}
	for _, cluster := range []*localcluster.Cluster{byFiles, bySamples} {
		require.Contains(t, s.requireCommand(cluster, "backup", t.TempDir()), "Saved 0 samples")
	}

	for _, path := range chunks {
		require.NoError(t, os.Remove(path))
	}
	s.requireCommand(source, "backup", directory)
	s.requireCommand(source, "restore", directory, "--verify-only")
	chunks, _ = filepath.Glob(filepath.Join(directory, "chunks", "*", "*"))
	for _, path := range chunks {
		require.NoError(t, flipBit(path))
	}
	s.requireCommand(source, "backup", directory, "--verify")
	require.Contains(t, s.requireCommand(byFiles, "restore", directory), "Installed 2 partitions")
	s.requireCommand(bySamples, "restore", directory)
	require.Equal(t, [][]string{expected, expected}, [][]string{s.readAnswers(byFiles, "anonymous"), s.readAnswers(bySamples, "anonymous")})
}

func TestExportedRulesLoadAsTheSameRules(t *testing.T) {
	t.Parallel()
	s, directory, exported := newSite(t), t.TempDir(), filepath.Join(t.TempDir(), "rules")
	files := []string{
		harness.WriteFile(t, "rules.yaml", `groups: [{name: g, interval: 30s, query_offset: 1m, limit: 5, labels: {team: a}, rules: [{record: total, expr: sum(load)},
  {alert: High, expr: total > 1, for: 2m, keep_firing_for: 1m, labels: {severity: page}, annotations: {summary: "is {{ $value }}\n'high'"}}]}]`),
		harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{alert: Absent, expr: absent(load)}]}]"),
	}
	readRules := func(cluster *localcluster.Cluster) (groups []string) {
		type rule struct {
			Name, Query             string
			Duration, KeepFiringFor float64
			Labels, Annotations     map[string]string
		}
		harness.WaitUntil(t, func() error {
			var data struct {
				Groups []struct {
					Name            string
					Interval, Limit float64
					Rules           []rule
				}
			}
			harness.GetData(t, cluster.URLs()[0], "/api/v1/rules", nil, &data)
			if len(data.Groups) != len(files) {
				return fmt.Errorf("got %d groups, expected %d", len(data.Groups), len(files))
			}
			groups = []string{fmt.Sprint(data.Groups[0]), fmt.Sprint(data.Groups[1])}
			return nil
		})
		return groups
	}
	source := s.startCluster(1, map[string]any{"partitions": 1, "rules": files, "alertmanager-url": []string{"http://user:secret@" + s.server.URL[len("http://"):]}})
	expected := readRules(source)
	s.requireCommand(source, "backup", directory)
	require.Contains(t, s.requireCommand(source, "restore", directory, "--export-rules", exported), "Wrote 2 rule files")
	require.ElementsMatch(t, expected, readRules(s.startCluster(1, map[string]any{"partitions": 1, "rules": []string{exported + "/*"}})))
	manifests, _ := filepath.Glob(filepath.Join(directory, "backups", "*"))
	content, err := os.ReadFile(manifests[0])
	require.NoError(t, err)
	require.NotContains(t, string(content), "secret")
}

func TestImportActsForItsTenant(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	cluster := s.startCluster(1, map[string]any{"partitions": 2})
	history := harness.WriteFile(t, "history.om", fmt.Sprintf("load{n=\"1\"} 7 %d\n# EOF\n", s.end/1000))
	s.requireCommand(cluster, "import", history, "--tenant", "blue", "--state-file", filepath.Join(t.TempDir(), "state"))
	require.Contains(t, s.readAnswers(cluster, "blue")[0], `"7"`)
	require.Empty(t, harness.Query(t, cluster.URLs()[0], "load", s.end))
}
