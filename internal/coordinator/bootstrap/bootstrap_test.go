package bootstrap

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/rpc/rpctest"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

func newConfig(t *testing.T) Config {
	return Config{Directory: t.TempDir(), Transport: rpctest.NewTransport(t), PartitionCount: 4, ReplicaCount: 3, Logger: slog.New(slog.DiscardHandler)}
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

	path := filepath.Join(config.Directory, identityFileName)
	require.NoError(t, os.Truncate(path, 40))
	_, err = establish(t, config)
	require.ErrorIs(t, err, wire.ErrMalformed)

	require.NoError(t, os.Remove(path))
	require.NoError(t, os.MkdirAll(filepath.Join(ReplicaDirectory(config.Directory), "wal"), 0o750))
	_, err = establish(t, config)
	require.ErrorContains(t, err, "holds replicas but no identity file")
}

func TestInvitedSoleFounderJoins(t *testing.T) {
	member := newConfig(t)
	existing, err := establish(t, member)
	require.NoError(t, err)
	member.Transport.Handle(JoinMethod, func(_ context.Context, request []byte) ([]byte, error) {
		node, _ := metadata.Decode[metadata.Node](request)
		state, err := metadata.NewState(existing.Catalog).Apply(metadata.Command{Join: &node})
		return metadata.Encode(state.Catalog), err
	})

	config := newConfig(t)
	config.InitialPeers = []string{config.Transport.Address()}
	bootstrapper, err := New(config)
	require.NoError(t, err)
	bootstrapper.Invite(member.Transport.Address())
	joined, err := bootstrapper.Establish(t.Context())
	require.NoError(t, err)
	require.Equal(t, topology.NodeID(2), joined.Node)
	require.Equal(t, existing.Founding, joined.Founding)
}
