package rules_test

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

// minDelayedBytes is above the size of a message of an idle cluster, and below that of a compressed rule set.
const minDelayedBytes = 5000

// delayingProxy forwards peer connections.
type delayingProxy struct {
	// release, unless it is nil, blocks each connection from its first read of minDelayedBytes until it is closed.
	release atomic.Pointer[chan struct{}]
}

// listen forwards the connections to address to target.
func (p *delayingProxy) listen(t *testing.T, address, target string) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for incoming, err := listener.Accept(); err == nil; incoming, err = listener.Accept() {
			outgoing, err := net.Dial("tcp", target)
			if err != nil {
				incoming.Close()
				continue
			}
			go p.forwardBytes(t, incoming, outgoing)
			go p.forwardBytes(t, outgoing, incoming)
		}
	}()
}

func (p *delayingProxy) forwardBytes(t *testing.T, source io.Reader, destination net.Conn) {
	defer destination.Close()
	buffer := make([]byte, 64<<10)
	for {
		size, readErr := source.Read(buffer)
		if release := p.release.Load(); release != nil && size >= minDelayedBytes {
			select {
			case <-*release:
			case <-t.Context().Done():
			}
		}
		if _, err := destination.Write(buffer[:size]); err != nil || readErr != nil {
			return
		}
	}
}

func startProxiedCluster(t *testing.T, proxy *delayingProxy, options map[string]any) *localcluster.Cluster {
	firstPort := harness.ReservePorts(t)
	addresses := []string{harness.FormatAddress(firstPort), harness.FormatAddress(firstPort + 1), harness.FormatAddress(firstPort + 2)}
	options["initial-peers"] = addresses
	cluster := harness.ConfigureCluster(t, len(addresses), options)
	for index, member := range cluster.Nodes {
		proxy.listen(t, addresses[index], member.PeerAddress)
		harness.AppendOption(t, member, "peer-advertise: "+addresses[index])
	}
	require.NoError(t, cluster.Start())
	harness.WaitReady(t, cluster)
	return cluster
}

// The network delays the rule set of a reload, which gets 503. The operator restores the previous file and
// reloads another node, which gets 200. Then the delayed rule set arrives.
func TestRefusedReloadTakesNoEffectAfterALaterOne(t *testing.T) {
	t.Parallel()
	padding := make([]byte, 6000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(padding) // It cannot fail.
	path := harness.WriteFile(t, "rules.yaml", "")
	writeRule := func(name string) {
		text := fmt.Appendf(nil, "groups: [{name: hosts, rules: [{alert: %s, expr: up == 0, annotations: {runbook: x%x}}]}]", name, padding)
		require.NoError(t, os.WriteFile(path, text, 0o600))
	}
	writeRule("Previous")
	var proxy delayingProxy
	cluster := startProxiedCluster(t, &proxy, map[string]any{"rules": path, "partitions": 4})
	reload := func(member *localcluster.Node) harness.Reply {
		return harness.SendToEndpoint(t, member.URL, "POST /-/reload", "", "Authorization", "Bearer "+cluster.AdminToken)
	}
	for round := range 4 {
		harness.Import(t, cluster.Nodes[0].URL, "up{job=\"node\",instance=\"h0\"} 1\n")
		for _, member := range cluster.Nodes {
			waitRule(t, member.URL, "Previous")
		}
		coordinator := harness.FindCoordinator(t, cluster)
		release := make(chan struct{})
		proxy.release.Store(&release)
		writeRule(fmt.Sprint("Refused", round))
		reply := reload(cluster.Nodes[(slices.Index(cluster.Nodes, coordinator)+1)%3])
		require.Equal(t, http.StatusServiceUnavailable, reply.Status, reply.Body)

		proxy.release.Store(nil)
		writeRule("Previous")
		harness.WaitUntil(t, func() error {
			if reply := reload(coordinator); reply.Status != http.StatusOK {
				return fmt.Errorf("the second reload got %d: %s", reply.Status, reply.Body)
			}
			return nil
		})
		close(release)
		harness.WaitReady(t, cluster)
		time.Sleep(6 * time.Second) // for the delayed bytes to take effect
		require.Equal(t, []string{"Previous"}, slices.Collect(maps.Keys(listRules(t, coordinator.URL))))
	}
}
