package backup

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"panedb/internal/api"
	"panedb/internal/ingest/batch"
	"panedb/internal/partition"
	"panedb/internal/topology"
)

func TestRefusedMetadataEndsNoRestore(t *testing.T) {
	server := api.NewServer(api.Config{Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry()})
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		server.WriteError(w, batch.MetadataLimit.ID().Errorf("1 refused"))
	}))
	defer node.Close()
	s := session{client: api.Client{URL: node.URL, HTTP: node.Client()}, progress: new(Progress)}
	run := s.newSampleRun("blue", 1, "", pageSet{Metadata: []partition.MetricMetadata{{Family: "load"}}})
	run.epoch.ClusterVersion = topology.ClusterVersion5
	require.NoError(t, run.sendMetadata(t.Context()))
	require.ErrorIs(t, run.refusal, batch.MetadataLimit.ID())
}
