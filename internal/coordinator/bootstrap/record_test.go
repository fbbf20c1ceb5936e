package bootstrap

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/rpc/rpctest"
)

// newEmptyFounders starts two initial peers with empty data directories, and returns the one that is to found their cluster first.
func newEmptyFounders(t *testing.T, configs []Config) (founders []*Bootstrapper) {
	for _, config := range configs {
		require.NoError(t, os.RemoveAll(config.Directory))
		require.NoError(t, os.Mkdir(config.Directory, 0o700))
		config.InitialPeers = []string{configs[0].Transport.Address(), configs[1].Transport.Address()}
		founder, err := New(config)
		require.NoError(t, err)
		founder.createdAt = time.Now().Add(-listeningTimeout)
		founders = append(founders, founder)
	}
	if founders[0].sortedPeers[0] != configs[0].Transport.Address() {
		founders[0], founders[1] = founders[1], founders[0]
	}
	return founders
}

func newRecordingConfigs(t *testing.T) []Config {
	configs := []Config{newConfig(t), newConfig(t)}
	configs[0].RecordDirectory, configs[1].RecordDirectory = t.TempDir(), t.TempDir()
	return configs
}

func TestWipedFoundersWaitForTheirUnlistedMembers(t *testing.T) {
	for recorderIndex := range 2 { // The other was down when the cluster grew.
		configs := newRecordingConfigs(t)
		founders := newEmptyFounders(t, configs)
		_, catalog, err := founders[0].findCluster(t.Context(), false)
		require.NoError(t, err, "a first start needs no further step")
		added := newConfig(t) // It does not answer probes yet.
		catalog.Nodes[3] = metadata.Node{ID: 3, State: metadata.Active, Registration: added.Registration}
		founders[recorderIndex].RecordMembers(catalog)

		founders = newEmptyFounders(t, configs)
		_, _, err = founders[0].findCluster(t.Context(), false)
		require.ErrorContains(t, err, "have lost the data directories of a cluster with other members")
		_, _, err = newEmptyFounders(t, configs)[0].findCluster(t.Context(), true)
		require.NoError(t, err, "`panedb init` founds a new cluster")

		_, err = New(added)
		require.NoError(t, err)
		_, _, err = newEmptyFounders(t, configs)[0].findCluster(t.Context(), false)
		require.NoError(t, err, "no member has any data")
	}
}

func TestWipedFoundersAtOtherAddressesNeedInitOnlyIfTheirClusterHadGrown(t *testing.T) {
	for _, test := range []struct{ hasGrown, hasSameDirectory bool }{{true, true}, {true, false}, {false, true}} {
		configs := newRecordingConfigs(t)
		founders := newEmptyFounders(t, configs)
		_, catalog, err := founders[0].findCluster(t.Context(), false)
		require.NoError(t, err)
		if test.hasGrown {
			catalog.Nodes[3] = metadata.Node{ID: 3, State: metadata.Active, Registration: newConfig(t).Registration}
		}
		moved := newRecordingConfigs(t)
		for index, founder := range founders {
			founder.RecordMembers(catalog)
			if moved[index].RecordDirectory = configs[index].RecordDirectory; test.hasSameDirectory {
				moved[index].Directory = configs[index].Directory
			}
		}
		for range 2 { // A restart does not end the wait.
			if _, _, err = newEmptyFounders(t, moved)[0].findCluster(t.Context(), false); test.hasGrown && test.hasSameDirectory {
				require.ErrorContains(t, err, "belonged to a cluster with other members")
			} else {
				require.NoError(t, err, "%+v", test)
			}
		}
		_, _, err = newEmptyFounders(t, moved)[0].findCluster(t.Context(), true)
		require.NoError(t, err, "`panedb init` founds a new cluster")
	}
}

func TestFounderWithoutAMemberRecordNeedsInit(t *testing.T) {
	configs, filePath := newRecordingConfigs(t), filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(filePath, nil, 0o600))
	configs[1].RecordDirectory = filepath.Join(filePath, "records")
	founder := newEmptyFounders(t, configs)[0]
	_, _, err := founder.findCluster(t.Context(), false)
	require.ErrorContains(t, err, "cannot keep a record")
	founding, _, err := founder.findCluster(t.Context(), true)
	require.NoError(t, err)
	require.Len(t, founding.Nodes, 2)

	config := newConfig(t)
	config.InitialPeers, config.RecordDirectory = []string{config.Transport.Address(), rpctest.NewTransport(t).Address()}, filepath.Join(config.Directory, "cluster-key.members")
	founder, err = New(config)
	require.NoError(t, err)
	require.Contains(t, founder.record.Error, "is in the data directory")
}

// This is an expected failure: see docs/known-issues.md.
func TestFoundersThatLoseTheirRecordsTooFoundASecondCluster(t *testing.T) {
	configs := newRecordingConfigs(t)
	founders := newEmptyFounders(t, configs)
	_, catalog, err := founders[0].findCluster(t.Context(), false)
	require.NoError(t, err)
	catalog.Nodes[3] = metadata.Node{ID: 3, State: metadata.Active, Registration: newConfig(t).Registration} // It answers no probe.
	for index, founder := range founders {
		founder.RecordMembers(catalog)
		configs[index].RecordDirectory = t.TempDir()
	}
	_, second, err := newEmptyFounders(t, configs)[0].findCluster(t.Context(), false)
	require.NoError(t, err, "unexpected pass: the founders wait")
	require.Len(t, second.Nodes, 2)
}
