package ingest

import (
	"fmt"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/partition"
	"panedb/internal/replica"
	"panedb/internal/rpc/rpctest"
)

// metadataOutage is a node whose partition.MetadataPartition takes no write.
type metadataOutage struct {
	*testNode
	t *testing.T
	// instance is in another partition.
	instance int
}

func startMetadataOutage(t *testing.T) *metadataOutage {
	cluster := startCluster(t, clusterOptions{nodeCount: 1, partitionCount: 2})
	o := &metadataOutage{testNode: cluster.nodes[0], t: t}
	for cluster.layout.PartitionOfInstance(fmt.Append(nil, o.instance)) == partition.MetadataPartition {
		o.instance++
	}
	o.stalledGroup.Store(uint32(replica.PartitionGroup(partition.MetadataPartition)))
	return o
}

func (o *metadataOutage) sendFamily(name string) (status int) {
	return sendRequest(o.service.ServeTextImport, fmt.Appendf(nil, "# HELP %s Help.\n%[1]s{instance=\"%d\"} 1\n", name, o.instance)).Code
}

// countFamiliesAfterRestart ends the outage, and gives the file to a new Service.
func (o *metadataOutage) countFamiliesAfterRestart() int {
	o.stalledGroup.Store(0)
	config := o.service.config
	config.Transport = rpctest.NewTransport(o.t)
	restarted := New(config)
	require.NoError(o.t, restarted.savePendingMetadata(o.t.Context()))
	require.NoError(o.t, restarted.pendingMetadata.syncFile(o.t.Context()))
	families, err := o.service.ReadMetadata(o.t.Context(), "")
	require.NoError(o.t, err)
	return len(families)
}

func TestPendingMetadataOutlastsARestart(t *testing.T) {
	o := startMetadataOutage(t)
	var group sync.WaitGroup
	for index := range 20 {
		group.Go(func() { assert.Equal(t, http.StatusNoContent, o.sendFamily(fmt.Sprint("m", index))) })
	}
	group.Wait()
	require.Equal(t, 20, o.countFamiliesAfterRestart())
	require.NoFileExists(t, o.service.config.PendingMetadataPath)
}

func TestMetadataIsNotAcknowledgedWithoutItsPartitionOrItsFile(t *testing.T) {
	for name, breakFile := range map[string]func(*pendingMetadata){
		"failing disk": func(p *pendingMetadata) { require.NoError(t, os.MkdirAll(p.path+"/entry", 0o700)) },
		"stalled disk": func(p *pendingMetadata) { p.fileLock <- struct{}{} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := startMetadataOutage(t)
			breakFile(&o.service.pendingMetadata)
			require.Equal(t, http.StatusServiceUnavailable, o.sendFamily("first"))
			o.stalledGroup.Store(0)
			require.Equal(t, http.StatusNoContent, o.sendFamily("second"), "the partition alone suffices")
			go o.service.RetryMetadata(t.Context())
			require.Eventually(t, o.service.pendingMetadata.isEmpty, waitTimeout, 10*time.Millisecond)
		})
	}
}

// This is an expected failure: the correct result has the family.
func TestPendingMetadataIsLostWithItsFile(t *testing.T) {
	o := startMetadataOutage(t)
	require.Equal(t, http.StatusNoContent, o.sendFamily("m"))
	require.NoError(t, os.Truncate(o.service.config.PendingMetadataPath, 12))
	require.Zero(t, o.countFamiliesAfterRestart())
}
