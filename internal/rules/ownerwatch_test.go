package rules

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/rpc/rpctest"
	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
)

func TestRuleThatItsNodeLacksIsReported(t *testing.T) {
	f, transport := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "")), rpctest.NewTransport(t)
	member := rulestest.MemberView{Fixture: f, ID: 1, ClusterMap: topology.NewStaticMap([]string{transport.Address()}, 1, 1)}
	service, err := New(Config{Patterns: []string{f.Path}, Directory: t.TempDir(), Cluster: member, Transport: transport, StateTable: f})
	require.NoError(t, err)
	t.Cleanup(service.Close)
	service.GetClock = func() time.Time { return f.AdvanceClock(0) }
	require.NoError(t, service.loader.PublishAtStart(t.Context()))
	transport.Handle(statusMethod, service.handleStatus)

	var unownedSince map[string]time.Time
	checkOwners := func() (description string) {
		f.AdvanceClock(ownerCheckInterval)
		unownedSince, description = service.checkOwners(t.Context(), unownedSince)
		return description
	}
	require.Empty(t, checkOwners())
	require.Empty(t, checkOwners())
	require.Contains(t, checkOwners(), "no node evaluates High")
	service.alerts.EvaluateAndSave(t.Context(), topology.Published{})
	require.Empty(t, checkOwners())
}
