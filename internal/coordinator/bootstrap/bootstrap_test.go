package bootstrap

import (
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/rpc"
	"panedb/internal/rpc/rpctest"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

func newConfig(t *testing.T) Config {
	transport := rpctest.NewTransport(t)
	return Config{Directory: t.TempDir(), Transport: transport, Registration: metadata.Registration{PeerAddress: transport.Address()}, PartitionCount: 4, ReplicaCount: 3, Gate: &Gate{}, Logger: slog.New(slog.DiscardHandler)}
}

func establish(t *testing.T, config Config) (Identity, error) {
	bootstrapper, err := New(config)
	if err != nil {
		return Identity{}, err
	}
	return bootstrapper.Establish(t.Context())
}

func TestIdentityIsKeptAndChecked(t *testing.T) {
	config := newConfig(t)
	first, err := establish(t, config)
	require.NoError(t, err)
	require.Equal(t, topology.NodeID(1), first.Node)
	config.PartitionCount = 9
	second, err := establish(t, config)
	require.NoError(t, err)
	require.Equal(t, first, second)

	require.NoError(t, os.MkdirAll(filepath.Join(ReplicaDirectory(config.Directory), "wal"), 0o750))
	path, copyPath := filepath.Join(config.Directory, identityFileName), filepath.Join(config.Directory, identityCopyFileName)
	truncateFile := func(path string) error { return os.Truncate(path, 40) }
	for _, damageFile := range []func(string) error{truncateFile, os.Remove} {
		for _, damagedPath := range []string{path, copyPath, path} {
			require.NoError(t, damageFile(damagedPath))
			restored, err := establish(t, config)
			require.NoError(t, err)
			require.Equal(t, first, restored)
		}
	}

	require.NoError(t, truncateFile(path))
	require.NoError(t, truncateFile(copyPath))
	_, err = establish(t, config)
	require.ErrorIs(t, err, wire.ErrMalformed)

	require.NoError(t, os.Remove(path))
	_, err = establish(t, config)
	require.ErrorContains(t, err, "holds replicas but no identity file")
}

func TestDirectoryOfAnotherClusterDoesNotJoin(t *testing.T) {
	member, used := newConfig(t), newConfig(t)
	for _, config := range []Config{member, used} {
		_, err := establish(t, config)
		require.NoError(t, err)
	}
	used.Transport, used.Seeds = rpctest.NewTransport(t), []string{member.Transport.Address()}
	_, err := establish(t, used)
	require.ErrorIs(t, err, metadata.ErrMembership)
	require.ErrorContains(t, err, "empty the data directory")
}

func TestSurveyNeedsEveryListedPeer(t *testing.T) {
	for name, setPeers := range map[string]func(*Config, ...string){
		"seeds":         func(config *Config, addresses ...string) { config.Seeds = addresses },
		"initial peers": func(config *Config, addresses ...string) { config.InitialPeers = addresses },
	} {
		config, removed, added := newConfig(t), newConfig(t), newConfig(t)
		identity, err := establish(t, config)
		require.NoError(t, err)
		identity.Catalog.Nodes[2] = metadata.Node{ID: 2, State: metadata.Lost, Registration: removed.Registration}
		surveyPeers := func(addresses ...string) error {
			setPeers(&config, append(addresses, config.Transport.Address())...)
			bootstrapper, err := New(config)
			require.NoError(t, err)
			members, err := bootstrapper.SurveyPeers(t.Context(), identity.Catalog)
			require.Empty(t, members, name)
			return err
		}
		require.ErrorContains(t, surveyPeers(), "every listed address is this node's", name)
		for _, peer := range []Config{added, removed} {
			require.ErrorContains(t, surveyPeers(removed.Transport.Address(), added.Transport.Address()), "start all listed peers", name)
			_, err = New(peer)
			require.NoError(t, err)
		}
		require.NoError(t, surveyPeers(removed.Transport.Address(), added.Transport.Address()), name)
	}
}

func TestMemberOfALargerClusterNeedsAPeerInItsFlags(t *testing.T) {
	peers := newInitialPeers(t, 2)
	_, err := peers[0].Establish(t.Context())
	require.NoError(t, err)
	config := peers[0].config
	config.InitialPeers = config.InitialPeers[:1]
	_, err = establish(t, config)
	require.ErrorContains(t, err, "add --join "+peers[1].config.Transport.Address())
}

func TestEmptyNodeWaitsForACallerThatHasDisconnected(t *testing.T) {
	config, callerConfig := newConfig(t), newConfig(t)
	config.Seeds = []string{config.Transport.Address()}
	bootstrapper, err := New(config)
	require.NoError(t, err)
	caller := callerConfig.Transport
	caller.ConfigureLane("control", rpc.Lane{IsShared: true})
	waitForCallerCount := func(expected int) {
		require.Eventually(t, func() bool { return len(config.Transport.ListCallers()) == expected }, time.Minute, time.Millisecond)
	}
	caller.Send(config.Transport.Address(), "control.directive", nil)
	waitForCallerCount(1)
	_, _, err = bootstrapper.findCluster(t.Context(), true)
	require.Error(t, err)

	require.NoError(t, caller.SetClusterID("closes the connection"))
	waitForCallerCount(0)
	_, _, err = bootstrapper.findCluster(t.Context(), true)
	require.ErrorContains(t, err, "a member of an existing cluster has called it")

	// The caller returns with an empty directory too.
	_, err = New(callerConfig)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		_, _, err := bootstrapper.findCluster(t.Context(), true)
		assert.NoError(collector, err)
	}, time.Minute, 10*time.Millisecond)
}

func TestCallerWithAnotherKeyDoesNotStopAStandaloneNode(t *testing.T) {
	config := newConfig(t)
	member, err := rpc.Listen(rpc.Config{Address: "127.0.0.1:0", ClusterKey: "the key of another cluster"})
	require.NoError(t, err)
	defer member.Close()
	_, err = member.Call(t.Context(), config.Transport.Address(), probeMethod, nil)
	require.Error(t, err)
	_, err = establish(t, config)
	require.NoError(t, err)
}

func TestFirstListedPeerDecidesTheSettings(t *testing.T) {
	peers := newInitialPeers(t, 3)
	slices.Reverse(peers[0].config.InitialPeers)
	peers[2].config.PartitionCount, peers[2].config.ReplicaCount, peers[2].config.PartitionLabel = 7, 2, "host"
	founding, _, err := peers[0].findCluster(t.Context(), false)
	require.NoError(t, err)
	require.Equal(t, []any{7, 2, "host"}, []any{len(founding.Groups) - 1, founding.ReplicaCount, founding.PartitionLabel})
}

// newInitialPeers returns the bootstrappers of one list of initial peers, in its order.
func newInitialPeers(t *testing.T, count int) (peers []*Bootstrapper) {
	configs := map[string]Config{}
	for range count {
		config := newConfig(t)
		configs[config.Transport.Address()] = config
	}
	addresses := slices.Sorted(maps.Keys(configs))
	for _, address := range addresses {
		config := configs[address]
		config.InitialPeers = addresses
		bootstrapper, err := New(config)
		require.NoError(t, err)
		peers = append(peers, bootstrapper)
	}
	return peers
}

func makeAbsent(peers ...*Bootstrapper) {
	for _, peer := range peers {
		peer.config.Transport.Handle(probeMethod, nil)
	}
}

func TestInitFoundsAClusterWithoutItsFirstTwoPeers(t *testing.T) {
	peers := newInitialPeers(t, 10)
	makeAbsent(peers[:2]...)
	identities := make([]Identity, 8)
	var starts errgroup.Group
	for index, peer := range peers[2:] {
		starts.Go(func() (err error) {
			identities[index], err = peer.Establish(t.Context())
			return err
		})
	}
	gate := peers[9].config.Gate
	require.Eventually(t, func() bool { return gate.GetReason() != nil }, time.Minute, time.Millisecond)
	require.NoError(t, gate.Initialize(t.Context()))
	require.NoError(t, starts.Wait())
	require.ErrorIs(t, gate.Initialize(t.Context()), metadata.ErrMembership)
	require.Len(t, identities[0].Founding.Nodes, 8)
	for index, identity := range identities {
		require.Equal(t, topology.NodeID(index+1), identity.Node)
		require.Equal(t, identities[0].Founding, identity.Founding)
	}
}

func TestFoundingNeedsEveryInitialPeer(t *testing.T) {
	for _, peerCount := range []int{2, 3, 5, 10} {
		peers := newInitialPeers(t, peerCount)
		makeAbsent(peers[1])
		_, _, err := peers[0].findCluster(t.Context(), false)
		require.ErrorContains(t, err, fmt.Sprintf("%d of %d initial peers answer", peerCount-1, peerCount))
	}
}

func TestTwoPeersThatMissEachOtherFoundOneCluster(t *testing.T) {
	peers := newInitialPeers(t, 5)
	makeAbsent(peers[0])
	_, _, err := peers[1].findCluster(t.Context(), true)
	require.NoError(t, err)

	makeAbsent(peers[1])
	peers[0].config.Transport.Handle(probeMethod, peers[0].handleProbe)
	_, _, err = peers[0].findCluster(t.Context(), true)
	require.ErrorContains(t, err, "another node is founding one")
}

func TestNodeOfAnotherArchitectureDoesNotJoin(t *testing.T) {
	member := newConfig(t)
	_, err := establish(t, member)
	require.NoError(t, err)
	config := newConfig(t)
	config.Seeds = []string{member.Transport.Address()}
	config.Transport, err = rpc.Listen(rpc.Config{Address: "127.0.0.1:0", ClusterKey: rpctest.ClusterKey, Architecture: "vax"})
	require.NoError(t, err)
	defer config.Transport.Close()
	_, err = establish(t, config)
	require.ErrorIs(t, err, rpc.ErrOtherArchitecture)
}

func TestDirectoryOfClusterVersion1Opens(t *testing.T) {
	config := newConfig(t)
	identity, err := establish(t, config)
	require.NoError(t, err)
	require.EqualValues(t, 1, identity.Catalog.GetClusterVersion())
	config.Registration.MinVersion, config.Registration.MaxVersion = topology.MinClusterVersion, topology.GetMaxClusterVersion()
	_, err = establish(t, config)
	require.NoError(t, err)
}
