package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNegativeLimitsAreRefused(t *testing.T) {
	config := Config{ListenAddress: "127.0.0.1:0", PeerListenAddress: "127.0.0.1:0"}
	config.Cluster.ReplicaCount = 1
	for flag, limit := range map[string]*int{
		"--query-max-depth":            &config.QueryLimits.MaxDepth,
		"--query-max-steps":            &config.QueryLimits.MaxSteps,
		"--max-labels-per-series":      &config.WriteLimits.MaxLabels,
		"--max-active-series":          &config.WriteLimits.MaxActiveSeries,
		"--max-series-per-label-value": &config.WriteLimits.MaxSeriesPerValue,
	} {
		*limit = -1
		require.ErrorContains(t, config.Validate(), flag+" is -1")
		*limit = 0
		require.NoError(t, config.Validate())
	}
}

func TestLatenessOutOfRangeIsRefused(t *testing.T) {
	config := Config{ListenAddress: "127.0.0.1:0", PeerListenAddress: "127.0.0.1:0"}
	config.Cluster.ReplicaCount = 1
	for lateness, isValid := range map[time.Duration]bool{time.Minute: false, 10 * time.Minute: true, 24 * time.Hour: true, 48 * time.Hour: false} {
		config.Cluster.MaxLateness = lateness
		require.Equal(t, isValid, config.Validate() == nil, "--max-lateness %s", lateness)
	}
}
