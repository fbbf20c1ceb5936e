package partition

import (
	"context"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/replica"
	"panedb/internal/rpc/rpctest"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// installTest is a node with the only replica of partition 3.
type installTest struct {
	t         *testing.T
	installer Installer
	host      *replica.Host
}

var installGroup = replica.PartitionGroup(3)

func newInstallTest(t *testing.T) *installTest {
	s := &installTest{t: t, installer: Installer{NewSet(Config{}), t.TempDir()}}
	var err error
	s.host, err = replica.Open(replica.Config{Node: 1, ClusterID: "test", Directory: t.TempDir(), Transport: rpctest.NewTransport(t), Factory: s.installer.Open, TickInterval: 10 * time.Millisecond})
	require.NoError(t, err)
	t.Cleanup(func() { s.host.Close() })
	require.NoError(t, s.host.CreateGroup(installGroup, []topology.NodeID{1}))
	require.Eventually(t, func() bool { return s.host.Leader(installGroup) == 1 }, time.Minute, time.Millisecond)
	return s
}

func (s *installTest) propose(command []byte) any {
	result, err := s.host.Propose(s.t.Context(), installGroup, command)
	require.NoError(s.t, err)
	return result
}

func (s *installTest) getReplica() *Replica {
	local, err := s.installer.Get(3)
	require.NoError(s.t, err)
	return local
}

func (s *installTest) writeSamples(list ...testSample) {
	samples := newSamples(0, list...)
	require.Nil(s.t, s.propose(new(WriteEncoder).EncodeNewSeries(&samples)))
}

// stageFrom prepares the checkpoint of source for restoreID.
func (s *installTest) stageFrom(source *installTest, restoreID int64) {
	directory := filepath.Join(s.installer.Directory, FormatStagingName(restoreID), "3")
	require.NoError(s.t, source.host.WaitCheckpoint(context.Background(), installGroup))
	_, err := source.host.ExportCheckpoint(installGroup, directory)
	require.NoError(s.t, err)
	require.NoError(s.t, os.WriteFile(filepath.Join(directory, PreparedFileName), nil, 0o600))
}

func TestInstallShowsItsSamplesAsARewriteOfTheNextEpoch(t *testing.T) {
	source, target, saved := newInstallTest(t), newInstallTest(t), []testSample{{"a", 1000, 1}, {"b", 2000, 2}}
	source.writeSamples(saved...)
	source.propose(encodeDefaultBarrier(topology.Epoch{Number: 7, Watermark: startTime + 60_000}))
	target.stageFrom(source, 5)
	empty, next := topology.Epoch{Number: 8, Watermark: startTime + 15_000}, topology.Epoch{Number: 9, Watermark: startTime + 30_000}

	target.propose(encodeDefaultBarrier(topology.Epoch{Number: 7}))
	require.Equal(t, InstallState{IsEmpty: true}, target.propose(EncodeInstall(5, 7, nil)), "the epochs of the target must follow those of the source")
	target.propose(encodeDefaultBarrier(empty))
	for _, restoreID := range []int64{5, 5, 6} {
		require.Equal(t, InstallState{RestoreID: 5}, target.propose(EncodeInstall(restoreID, 7, nil)))
	}
	require.Empty(t, readSamples(t, target.getReplica(), empty), "an epoch keeps its samples")
	_, err := target.installer.OpenReader(t.Context(), 3, topology.Epoch{Number: 7, Watermark: empty.Watermark}, tenant.Anonymous)
	require.Error(t, err, "the source's epochs are not the target's")

	target.propose(encodeDefaultBarrier(next))
	require.ElementsMatch(t, saved, readSamples(t, target.getReplica(), next))
	require.Equal(t, startTime+60_000, target.getReplica().LastBarrier().Watermark)
	reader, err := target.installer.OpenReader(t.Context(), 3, next, tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	require.Equal(t, next.Number, reader.GetRewriteEpoch("any"))
	require.Zero(t, target.getReplica().producers.CountProducers())
}

func TestInstalledSeriesAreActiveOnlyFromTheirNextSample(t *testing.T) {
	source, target := newInstallTest(t), newInstallTest(t)
	source.writeSamples(testSample{"ended", 1000, 1}, testSample{"continued", 1000, 1})
	target.stageFrom(source, 5)
	target.propose(encodeDefaultBarrier(topology.Epoch{Number: 1}))
	require.Equal(t, InstallState{RestoreID: 5}, target.propose(EncodeInstall(5, 0, nil)))
	require.Zero(t, target.installer.CountActiveSeries(0).Total)
	target.writeSamples(testSample{"continued", 2000, 1})
	require.Equal(t, 1, target.installer.CountActiveSeries(0).Total)
}

func TestInstallKeepsAPartitionThatASenderHasWritten(t *testing.T) {
	source, target, own := newInstallTest(t), newInstallTest(t), []testSample{{"c", 1000, 3}}
	source.writeSamples(testSample{"a", 1000, 1})
	target.stageFrom(source, 5)
	target.writeSamples(own...)
	epoch := topology.Epoch{Number: 2, Watermark: startTime + 15_000}
	target.propose(encodeDefaultBarrier(topology.Epoch{Number: 1}))
	require.Equal(t, InstallState{}, target.propose(EncodeInstall(5, 0, [][]byte{EncodeDeletionSweep(math.MaxUint64, nil)})))
	target.propose(encodeDefaultBarrier(epoch))
	require.Equal(t, own, readSamples(t, target.getReplica(), epoch))
}

func TestMalformedInstallIsRecognizedBeforeItsProposal(t *testing.T) {
	command := EncodeInstall(7, 3, [][]byte{EncodeDeletionSweep(5, nil)})
	require.True(t, IsInstallOf(command, FormatStagingName(7)))
	require.False(t, IsInstallOf(command, FormatStagingName(9)))
	for length := range command {
		require.False(t, IsInstallOf(command[:length], FormatStagingName(7)), "%d bytes", length)
	}
}
