package bootstrap

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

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
	return Config{Directory: t.TempDir(), Transport: transport, Registration: metadata.Registration{PeerAddress: transport.Address()}, PartitionCount: 4, ReplicaCount: 3, Logger: slog.New(slog.DiscardHandler)}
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

func TestSingleNodeDirectoryWaitsForItsSeeds(t *testing.T) {
	config, seed := newConfig(t), newConfig(t)
	_, err := establish(t, config)
	require.NoError(t, err)
	config.Seeds = []string{config.Transport.Address(), seed.Transport.Address()}
	bootstrapper, err := New(config)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	_, err = bootstrapper.Establish(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	_, err = New(seed)
	require.NoError(t, err)
	_, err = bootstrapper.Establish(t.Context())
	require.NoError(t, err)
}

func TestLastSurvivorWaitsOnlyForSeedsThatItDoesNotKnow(t *testing.T) {
	config, lostAddress, newAddress := newConfig(t), rpctest.NewTransport(t).Address(), rpctest.NewTransport(t).Address()
	identity, err := establish(t, config)
	require.NoError(t, err)
	identity.Catalog.Nodes[2] = metadata.Node{ID: 2, State: metadata.Lost, Registration: metadata.Registration{PeerAddress: lostAddress}}
	for address, expected := range map[string]bool{lostAddress: false, newAddress: true} {
		config.Seeds = []string{address}
		bootstrapper, err := New(config)
		require.NoError(t, err)
		require.Equal(t, expected, bootstrapper.checkSavedIdentity(t.Context(), identity) != nil)
	}
}

func TestEmptyNodeWaitsForACallerThatHasDisconnected(t *testing.T) {
	config, callerConfig := newConfig(t), newConfig(t)
	bootstrapper, err := New(config)
	require.NoError(t, err)
	caller := callerConfig.Transport
	caller.ConfigureLane("control", rpc.Lane{IsShared: true})
	waitForCallerCount := func(expected int) {
		require.Eventually(t, func() bool { return len(config.Transport.ListCallers()) == expected }, time.Minute, time.Millisecond)
	}
	caller.Send(config.Transport.Address(), "control.directive", nil)
	waitForCallerCount(1)
	_, _, err = bootstrapper.findCluster(t.Context())
	require.Error(t, err)

	require.NoError(t, caller.SetClusterID("closes the connection"))
	waitForCallerCount(0)
	_, _, err = bootstrapper.findCluster(t.Context())
	require.ErrorContains(t, err, caller.Address())

	// The caller returns with an empty directory too.
	_, err = New(callerConfig)
	require.NoError(t, err)
	_, err = bootstrapper.Establish(t.Context())
	require.NoError(t, err)
}

func TestEmptyNodeWithADefaultKeyFoundsNoClusterWhileOthersCallIt(t *testing.T) {
	config := newConfig(t)
	member, err := rpc.Listen(rpc.Config{Address: "127.0.0.1:0", ClusterKey: "the key of the lost data directory"})
	require.NoError(t, err)
	defer member.Close()
	_, err = member.Call(t.Context(), config.Transport.Address(), probeMethod, nil)
	require.Error(t, err)
	require.Eventually(t, func() bool { return config.Transport.GetRejectingCaller() != "" }, time.Minute, time.Millisecond)

	for _, config.HasDefaultKey = range []bool{true, false} {
		bootstrapper, err := New(config)
		require.NoError(t, err)
		if _, _, err = bootstrapper.findCluster(t.Context()); config.HasDefaultKey {
			require.ErrorContains(t, err, "--cluster-key-file")
		} else {
			require.NoError(t, err)
		}
	}
}

func TestFirstListedPeerDecidesTheSettings(t *testing.T) {
	peers := newInitialPeers(t, 3)
	slices.Reverse(peers[0].config.InitialPeers)
	peers[2].config.PartitionCount, peers[2].config.ReplicaCount, peers[2].config.PartitionLabel = 7, 2, "host"
	founding, _, err := peers[0].findCluster(t.Context())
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

func TestClusterIsFoundedWithoutItsFirstTwoPeers(t *testing.T) {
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
	require.NoError(t, starts.Wait())
	require.Len(t, identities[0].Founding.Nodes, 8)
	for index, identity := range identities {
		require.Equal(t, topology.NodeID(index+1), identity.Node)
		require.Equal(t, identities[0].Founding, identity.Founding)
	}
}

func TestFoundingNeedsFourFifthsOfThePeers(t *testing.T) {
	for peerCount, absentCount := range map[int]int{3: 1, 4: 1, 5: 2, 10: 3} {
		peers := newInitialPeers(t, peerCount)
		makeAbsent(peers[1 : 1+absentCount]...)
		peers[0].progress.peerCount = peerCount // as after absenceTimeout
		_, _, err := peers[0].findCluster(t.Context())
		require.ErrorContains(t, err, fmt.Sprintf("founding needs %d", peerCount-absentCount+1))
	}
}

func TestTwoPeersThatMissEachOtherFoundOneCluster(t *testing.T) {
	peers := newInitialPeers(t, 5)
	peers[0].progress.peerCount, peers[1].progress.peerCount = 5, 5
	makeAbsent(peers[0])
	_, _, err := peers[1].findCluster(t.Context())
	require.NoError(t, err)

	makeAbsent(peers[1])
	peers[0].config.Transport.Handle(probeMethod, peers[0].handleProbe)
	_, _, err = peers[0].findCluster(t.Context())
	require.ErrorContains(t, err, "1 of 5 initial peers are available")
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
