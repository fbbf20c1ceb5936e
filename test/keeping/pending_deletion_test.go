package keeping

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/localcluster"
	"panedb/test/harness"
)

var hostDeletion = url.Values{"match[]": {`{instance="b"}`}}

// startWithTwoHosts returns a cluster with rules, whose watermark is hours old and has reached the loads 1 and 10 at end.
func startWithTwoHosts(t *testing.T, nodeCount int, rules string) (cluster *localcluster.Cluster, end int64) {
	cluster = harness.StartCluster(t, nodeCount, map[string]any{"partitions": 1, "rules": []string{harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: ["+rules+"]}]")}})
	if nodeCount == 4 { // No cluster is healthy with an old watermark.
		waitForPartitionOffNode3(t, cluster)
	}
	end = time.Now().UnixMilli()/minute*minute - 12*hour
	harness.Import(t, cluster.URLs()[0], fmt.Sprintf("load{instance=\"a\"} 1 %[1]d\nload{instance=\"b\"} 10 %[1]d\n", end))
	require.Equal(t, 11.0, querySum(t, cluster, "total", end))
	return cluster, end
}

func commitDeletion(t *testing.T, cluster *localcluster.Cluster, deletion url.Values) (body string) {
	harness.WaitUntil(t, func() error {
		if body = sendDeletion(t, cluster, deletion).Body; !strings.Contains(body, "the deletion is committed;") {
			return fmt.Errorf("got the reply %q, expected that of a pending deletion", body)
		}
		return nil
	})
	return body
}

// finishDeletion moves the watermark by the call that the reply to a pending deletion names, and repeats the deletion until it gets 204.
func finishDeletion(t *testing.T, cluster *localcluster.Cluster, deletion url.Values) {
	requireAdminCall(t, cluster, regexp.MustCompile(`/api/v1/admin/watermark\S+Z`).FindString(commitDeletion(t, cluster, deletion)))
	harness.WaitUntil(t, func() error {
		if reply := sendDeletion(t, cluster, deletion); reply.Status != http.StatusNoContent {
			return fmt.Errorf("got status %d, expected 204: %s", reply.Status, reply.Body)
		}
		return nil
	})
}

func selectNodes(cluster *localcluster.Cluster, first, end int) *localcluster.Cluster {
	return &localcluster.Cluster{Nodes: cluster.Nodes[first:end], AdminToken: cluster.AdminToken}
}

// readStatus ignores the exit status, which is 1 while the watermark is old.
func readStatus(t *testing.T, cluster *localcluster.Cluster) string {
	output, _ := runCommand(t, cluster, "status")
	require.Contains(t, output, "Watermark")
	return output
}

// requireAdminCall repeats the call, since a forced removal is refused until the survivors have started.
func requireAdminCall(t *testing.T, cluster *localcluster.Cluster, path string) {
	harness.WaitUntil(t, func() error {
		reply, err := harness.Send(http.MethodPost, cluster.URLs()[0]+path, "", "Authorization", "Bearer "+cluster.AdminToken)
		if err == nil && reply.Status != http.StatusOK {
			return fmt.Errorf("got status %d, expected 200: %s", reply.Status, reply.Body)
		}
		return err
	})
}

// Each node fails in turn, and the last returns with an empty disk.
func TestPendingDeletionOfPairsAndDeltasSurvivesFailovers(t *testing.T) {
	t.Parallel()
	cluster, end := startWithTwoHosts(t, 3, totalRule+`, {record: both, expr: 'sum(paired) + sum(sum_over_time(orders[5m]))'}`)
	orders := otlptest.Stream{Resource: otlptest.Attributes{"service.name": "shop", "service.instance.id": "b"}, Name: "orders", Kind: otlptest.DeltaSum}
	writeScrape := func(time int64, value float64) {
		for index, replicaName := range []string{"x", "y"} {
			harness.Import(t, cluster.URLs()[0], fmt.Sprintf(`paired{instance="b",prometheus_replica=%q} %g %d`, replicaName, value, time-int64(index)*7000))
			harness.Export(t, cluster.URLs()[0], orders.NewPoint(time, value))
		}
	}
	writeScrape(end-15_000, 1)
	writeScrape(end, 2)
	harness.Import(t, cluster.URLs()[0], fmt.Sprintf(`unread{instance="b"} 1 %d`, end))
	commitDeletion(t, cluster, hostDeletion)
	require.Zero(t, querySum(t, cluster, "unread", end))
	harness.Import(t, cluster.URLs()[0], fmt.Sprintf(`unread{instance="b"} 7 %d`, end))
	for index, node := range cluster.Nodes {
		writeScrape(end+int64(index+1)*15_000, 100)
		if node.Kill(); index == 2 {
			require.NoError(t, os.RemoveAll(node.DataDirectory()))
		}
		other := (index + 1) % len(cluster.Nodes)
		commitDeletion(t, selectNodes(cluster, other, other+1), hostDeletion)
		require.NoError(t, node.Start())
		harness.WaitReady(t, node)
		node.Stop() // It writes a checkpoint.
		require.NoError(t, node.Start())
		harness.WaitReady(t, cluster)
	}
	harness.Export(t, cluster.URLs()[0], orders.NewPoint(end-minute, 1000))
	finishDeletion(t, cluster, hostDeletion)
	for index := range cluster.Nodes {
		for expression, expected := range map[string]float64{
			"sum_over_time(paired[1h])": 300, "sum_over_time(orders[1h])": 1300, "both offset 1m": 1005, "total offset 1m": 11, "load": 1, "unread": 7,
		} {
			require.Equal(t, expected, querySum(t, selectNodes(cluster, index, index+1), expression, end+minute), "%s on node %d", expression, index)
		}
	}
}

func TestPendingDeletionNamesTheCallThatMovesAnIdleWatermark(t *testing.T) {
	t.Parallel()
	cluster, end := startWithTwoHosts(t, 1, totalRule)
	commitDeletion(t, cluster, hostDeletion)
	require.Contains(t, readStatus(t, cluster), `Pending deletion: {instance="b"}`)
	finishDeletion(t, cluster, hostDeletion)
	require.Equal(t, []float64{11, 1}, []float64{querySum(t, cluster, "total", end), querySum(t, cluster, "load", end)})
	require.NotContains(t, readStatus(t, cluster), "deletion")
}

// Node 3 has the metadata and no partition. Node 4 has the partition, and is down when the deletion begins.
func TestPendingDeletionIsAppliedAfterAForcedRecoveryOfItsPartition(t *testing.T) {
	t.Parallel()
	cluster, end := startWithTwoHosts(t, 4, totalRule)
	gateway, survivor := selectNodes(cluster, 2, 3), cluster.Nodes[3]
	survivor.Kill()
	commitDeletion(t, gateway, hostDeletion)
	cluster.Nodes[0].Kill()
	cluster.Nodes[1].Kill()
	require.NoError(t, survivor.Start())
	requireAdminCall(t, gateway, "/api/v1/admin/nodes/force_remove?node=1&node=2&confirm=true")
	harness.WaitReady(t, survivor)
	require.Equal(t, 11.0, querySum(t, gateway, "load", end))
	finishDeletion(t, gateway, hostDeletion)
	require.Equal(t, []float64{11, 1}, []float64{querySum(t, gateway, "total", end), querySum(t, gateway, "load", end)})
}

// Node 3 is down when the deletion begins, so only the partition on node 4 knows of it afterwards.
func TestDeletionThatAForcedRecoveryForgetsDoesNotStayPending(t *testing.T) {
	t.Parallel()
	cluster, end := startWithTwoHosts(t, 4, totalRule)
	gateway := selectNodes(cluster, 2, 3)
	gateway.Nodes[0].Kill()
	commitDeletion(t, cluster, hostDeletion)
	cluster.Nodes[0].Kill()
	harness.Import(t, cluster.URLs()[3], fmt.Sprintf("other 1 %d", end)) // Node 4 has the log through this write.
	cluster.Nodes[1].Kill()
	cluster.Nodes[3].Kill()
	require.NoError(t, selectNodes(cluster, 2, 4).Start())
	requireAdminCall(t, gateway, "/api/v1/admin/nodes/force_remove?node=1&node=2&confirm=true")
	harness.WaitUntil(t, func() error {
		if sum := querySum(t, gateway, "load", end); sum != 1 {
			return fmt.Errorf("got the sum %g, expected 1", sum)
		}
		return nil
	})
}

// Deletions that run at once take more IDs than epochs. Node 3 is down meanwhile, so only the partition on node 4 knows the last ID afterwards.
func TestDeletionAppliesAfterAForcedRecoveryHasLostGreaterIDs(t *testing.T) {
	t.Parallel()
	cluster, end := startWithTwoHosts(t, 4, totalRule)
	gateway := selectNodes(cluster, 2, 3)
	gateway.Nodes[0].Kill()
	var calls sync.WaitGroup
	for index := range 400 {
		calls.Go(func() { // A refused call only takes no ID.
			_, _ = harness.Send(http.MethodPost, fmt.Sprint(cluster.URLs()[0], "/api/v1/admin/tsdb/delete_series?match[]=absent", index), "", "Authorization", "Bearer "+cluster.AdminToken)
		})
	}
	calls.Wait()
	cluster.Nodes[0].Kill()
	harness.Import(t, cluster.URLs()[3], fmt.Sprintf("other 1 %d", end)) // Node 4 has the log through this write.
	cluster.Nodes[1].Kill()
	cluster.Nodes[3].Kill()
	require.NoError(t, selectNodes(cluster, 2, 4).Start())
	requireAdminCall(t, gateway, "/api/v1/admin/nodes/force_remove?node=1&node=2&confirm=true")
	require.Equal(t, 1.0, querySum(t, gateway, "other", end))
	harness.WaitUntil(t, func() error {
		if reply := sendDeletion(t, gateway, url.Values{"match[]": {"other"}}); reply.Status != http.StatusNoContent {
			return fmt.Errorf("got status %d, expected 204: %s", reply.Status, reply.Body)
		}
		return nil
	})
	require.Zero(t, querySum(t, gateway, "other", end))
}
