package backups

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/internal/tenant"
	"panedb/test/harness"
)

// startReplacement starts a cluster with a recording rule, whose --backup-target has a backup through s.end - hour.
func (s *site) startReplacement() (_ *localcluster.Cluster, directory string) {
	source, directory := s.startCluster(1, map[string]any{"partitions": 2}), s.t.TempDir()
	s.writeText(source, "anonymous", formatScrapes("load", s.end-hour-minute, s.end-hour+1)+formatScrapes(`other{job="b"}`, s.end-hour-minute, s.end-hour+1))
	s.queryTenant(source, "anonymous", "load", s.end-hour)
	s.requireCommand(source, "backup", directory)
	return s.startCluster(1, map[string]any{"partitions": 2, "rules": []string{writeTotalRule(s.t)}, "backup-target": directory}), directory
}

// The import has no producer of the backup, so the cluster may only share its target. No sender would end a wait.
func TestImportIntoAReplacementWithoutSendersSkipsItsHistory(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	target, _ := s.startReplacement()
	s.importScrapes(target, s.end-5*minute, s.end, `load{job="c"}`, `total{job="c"}`)
	require.Equal(t, map[string]float64{"{}": 20}, harness.Query(t, target.URLs()[0], "sum(count_over_time(total[1h]))", s.end-1000))
}

// The import has one producer of the backup, and the sender of the other returns last.
func TestImportBeforeARestoreRefusesNoBacklog(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	target, directory := s.startReplacement()
	backupID := s.listBackups(target, directory)[0]
	s.importScrapes(target, s.end-hour, s.end, `other{job="b"}`)
	s.requireCommand(target, "restore", directory, "--backup", backupID)
	s.writeText(target, "anonymous", formatScrapes("load", s.end-hour, s.end+1))
	harness.AdvanceWatermark(t, target, s.end)
	require.Equal(t, map[string]float64{"{}": 480}, harness.Query(t, target.URLs()[0], "sum(count_over_time(load[1h])) + sum(count_over_time(other[1h]))", s.end))
}

// This is an expected failure. The import could be that of a cluster that only shares the target. The correct reply to the backlog is 204.
func TestImportOfAnotherProducerBeforeARestoreRefusesTheBacklog(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	target, _ := s.startReplacement()
	s.importScrapes(target, s.end-hour, s.end, `other{job="c"}`)
	reply, err := harness.Send(http.MethodPost, target.URLs()[0]+"/api/v1/import/prometheus", formatScrapes("load", s.end-hour, s.end), tenant.Header, resolveTenant("anonymous"))
	require.NoError(t, err)
	require.Contains(t, reply.Body, "sample-too-late")
}
