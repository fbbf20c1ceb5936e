package backups

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

// Node 1 is down while the samples are saved, and is the only survivor afterwards. The command uses a load balancer.
func TestRestoreStartsAgainAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source, target := s.startCluster(1, map[string]any{"partitions": 2}), s.startCluster(3, map[string]any{"partitions": 3})
	s.writeHistory(source, "anonymous", 32, 10)
	expected := s.readAnswers(source, "anonymous")
	s.requireCommand(source, "backup", s3Target)
	recovered := &localcluster.Cluster{Nodes: target.Nodes[:1], AdminToken: target.AdminToken}
	var backend atomic.Pointer[localcluster.Node]
	backend.Store(target.Nodes[1])
	balancer := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(&url.URL{Scheme: "http", Host: backend.Load().URL[len("http://"):]})
	}})
	defer balancer.Close()
	stopSurvivor, recoverCluster := sync.OnceFunc(recovered.Nodes[0].Kill), sync.OnceFunc(func() {
		target.Nodes[1].Kill()
		target.Nodes[2].Kill()
		require.NoError(t, recovered.Start())
		s.sendAsAdmin(recovered, http.MethodPost, "/api/v1/admin/nodes/force_remove?confirm=true&node=2&node=3", "", "anonymous")
		harness.WaitReady(t, recovered)
		backend.Store(recovered.Nodes[0])
	})
	output, err := s.newCommand(s.startProxy(balancer.URL, func(name string, _ bool) bool {
		switch name {
		case "restore":
			stopSurvivor()
		case "finish":
			recoverCluster()
		}
		return true
	}), target.AdminToken, "restore", s3Target).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, expected, s.readAnswers(recovered, "anonymous"))
	require.NotContains(t, s.readStatus(recovered), "Restore:")
}
