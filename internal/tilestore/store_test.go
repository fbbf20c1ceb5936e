package tilestore

import (
	"context"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/rpc/rpctest"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

var (
	testSteps = matrix.Steps{Start: 7, Interval: 10, Count: 8 * StepsPerTile}
	testGrid  = NewGrid(tenant.Anonymous, compiler.NewNodeID("test"), testSteps)
)

// testStore has the peer at peerAddress, and a disk on which other files leave diskBytes.
type testStore struct {
	*Store
	peerAddress atomic.Pointer[string]
	diskBytes   atomic.Int64
}

func openTestStore(t *testing.T, directory, clusterID string) *testStore {
	s, transport := &testStore{}, rpctest.NewTransport(t)
	s.diskBytes.Store(1 << 40)
	s.Store = Open(Config{
		Directory: directory, ClusterID: clusterID, Transport: transport,
		GetFreeBytes: func(string) (int64, error) {
			files, err := os.ReadDir(directory)
			return s.diskBytes.Load() - 4096*int64(len(files)), err
		},
		CallPeer: func(ctx context.Context, _ topology.NodeID, method string, request []byte) ([]byte, error) {
			if s.peerAddress.Load() == nil {
				return nil, os.ErrDeadlineExceeded
			}
			return transport.Call(context.WithoutCancel(ctx), *s.peerAddress.Load(), method, request)
		},
	})
	t.Cleanup(func() { s.Close(context.Background()) })
	return s
}

// writeTiles writes the tiles of testSteps, with ascending costs. The payload of each is its name.
func (s *testStore) writeTiles(epoch uint64) (tiles []Tile) {
	for i, steps := range SplitSteps(testSteps) {
		tiles = append(tiles, testGrid.NewTile(steps, epoch, time.Duration(i+1)))
		s.Write(tiles[i], []byte(tiles[i].getFileName()))
	}
	return tiles
}

func (s *testStore) requireTiles(t *testing.T, expected []Tile) {
	t.Helper()
	require.Equal(t, expected, s.ListTiles(testGrid, testSteps))
	for _, tile := range expected {
		require.Equal(t, tile.getFileName(), string(s.readBytes(tile)))
	}
	files, err := os.ReadDir(s.config.Directory)
	require.NoError(t, err)
	require.Len(t, files, len(expected))
}

func TestEachStepBelongsToOneKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		steps := matrix.Steps{Start: random.Int64N(2e6) - 1e6, Interval: 1 + random.Int64N(5000), Count: 1 + random.IntN(300)}
		grid, count := NewGrid(tenant.MustParse("a"), testGrid.Node, steps), 0
		for i, part := range SplitSteps(steps) {
			require.Equal(t, steps.Slice(count, count+part.Count), part)
			tile := grid.NewTile(part, 1, 2)
			require.Equal(t, getIndex(steps)+int64(i), tile.Index)
			require.Equal(t, tile.Index, getIndex(part.Slice(part.Count-1, part.Count)))
			parsed, _ := parseFileName(tile.getFileName())
			require.Equal(t, tile, parsed)
			count += part.Count
		}
		require.Equal(t, steps.Count, count)
	}
}

func TestRestartKeepsOnlyIntactTilesOfTheCluster(t *testing.T) {
	s := openTestStore(t, t.TempDir(), "a")
	s.writeTiles(1)
	tiles := s.writeTiles(2)
	s.Close(t.Context())
	s = openTestStore(t, s.config.Directory, "a")
	s.requireTiles(t, tiles)

	data, err := os.ReadFile(s.getPath(tiles[0]))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(s.getPath(tiles[1]), data, 0o600))
	data[len(data)-10] ^= 1
	require.NoError(t, os.WriteFile(s.getPath(tiles[0]), data, 0o600))
	require.NoError(t, os.Truncate(s.getPath(tiles[2]), 5))
	require.NoError(t, os.Remove(s.getPath(tiles[3])))
	for _, tile := range tiles[:4] {
		require.Nil(t, s.readBytes(tile))
	}
	s.requireTiles(t, tiles[4:])
	s.Close(t.Context())
	require.Nil(t, openTestStore(t, s.config.Directory, "b").readBytes(tiles[4]))
}

func TestCheapestTilesAreEvictedBeforeTheDiskIsFull(t *testing.T) {
	s := openTestStore(t, t.TempDir(), "")
	tiles := s.writeTiles(1)
	s.tasks.Stop()
	require.ElementsMatch(t, tiles, s.chooseVictims(1<<40, time.Now().Add(2*maxIdleTime)))
	s.diskBytes.Store(reservedDiskBytes + 4*4096*diskShareDivisor)
	s.enforceBudget()
	s.requireTiles(t, tiles[5:])
	s.diskBytes.Store(reservedDiskBytes)
	s.enforceBudget()
	s.requireTiles(t, nil)
	require.False(t, s.HasSpace())
}

func TestTilesReachAPeerThatWasDown(t *testing.T) {
	first, second, third := openTestStore(t, t.TempDir(), ""), openTestStore(t, t.TempDir(), ""), openTestStore(t, t.TempDir(), "")
	second.writeTiles(1)
	tiles := first.writeTiles(2)
	for range 2 {
		require.True(t, first.Schedule(1, func() { first.Replicate(testGrid, testSteps, 2) }))
		first.Flush(t.Context())
		first.peerAddress.Store(new(second.config.Transport.Address()))
	}
	second.requireTiles(t, tiles)

	third.peerAddress.Store(first.peerAddress.Load())
	third.Fetch(t.Context(), 2, tiles[1].Steps, testGrid)
	third.requireTiles(t, tiles[1:2])
	newer := third.writeTiles(3)
	third.Fetch(t.Context(), 2, testSteps, testGrid)
	third.requireTiles(t, newer)
}

func FuzzParseFileName(f *testing.F) {
	f.Add(testGrid.NewTile(testSteps.Slice(0, 3), 1, 2).getFileName())
	f.Fuzz(func(t *testing.T, name string) {
		if tile, isValid := parseFileName(name); isValid {
			decoded, _, err := decodeFile("", encodeFile("", tile, nil))
			require.NoError(t, err)
			require.Equal(t, tile, decoded)
		}
	})
}

func (s *Store) readBytes(tile Tile) (read []byte) {
	s.Read(tile, func(payload []byte) { read = payload })
	return read
}

func TestTileIsReservedBeforeItIsDecompressed(t *testing.T) {
	const payloadBytes = 1 << 20
	memory := budget.New(16 * payloadBytes)
	s := Open(Config{Directory: t.TempDir(), Transport: rpctest.NewTransport(t), Budget: memory})
	defer s.Close(t.Context())
	tile := testGrid.NewTile(SplitSteps(testSteps)[0], 1, 0)
	s.Write(tile, make([]byte, payloadBytes))

	other := memory.NewAccount("other", budget.ClassWrite)
	other.Set(14 * payloadBytes)
	require.Nil(t, s.readBytes(tile))
	other.Set(0)
	s.Read(tile, func(payload []byte) {
		require.Len(t, payload, payloadBytes, "a refusal keeps the tile")
		require.Greater(t, s.account.GetUsedBytes(), int64(payloadBytes))
	})
	require.Zero(t, s.account.GetUsedBytes())
}

func TestErasureRemovesOnlyTheEarlierResultsOfItsTenant(t *testing.T) {
	directory := t.TempDir()
	s, parts := openTestStore(t, directory, "a"), SplitSteps(testSteps)
	kept := []Tile{
		testGrid.NewTile(parts[0], 5, 0), NewGrid(tenant.MustParse("other"), testGrid.Node, testSteps).NewTile(parts[0], 4, 0),
		NewSnapshotGrid(DemandKind, 0, 1).NewSnapshot(1, 0, 4, 0),
	}
	for _, tile := range append(kept, testGrid.NewTile(parts[1], 4, 0)) {
		s.Write(tile, []byte("payload"))
	}
	s.EraseTiles(tenant.Anonymous, 5)
	s.Write(testGrid.NewTile(parts[2], 4, 0), []byte("payload"))
	require.ElementsMatch(t, kept, s.SelectTiles(func(Tile) bool { return true }))
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, files, len(kept))
}
