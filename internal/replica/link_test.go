package replica

import (
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"panedb/internal/rpc/rpctest"
)

// BenchmarkSlowLinks enqueues 200 MB at once to nodes that receive 30 MB/s each.
// "wire/payload" is 1 if every entry crosses each link once.
func BenchmarkSlowLinks(b *testing.B) {
	var links []*rpctest.SlowLink
	c := newBenchmarkCluster(b, func(config *Config) {
		transport, link := rpctest.NewSlowTransport(b, 30e6)
		config.Transport, links = transport, append(links, link)
	})
	countElections := func() (count float64) {
		for _, id := range c.listRunning() {
			count += testutil.ToFloat64(c.getHost(id).metrics.elections)
		}
		return count
	}
	const commandCount = 400
	command, startCount := make([]byte, 500_000), countElections()
	b.SetBytes(commandCount * int64(len(command)))
	for b.Loop() {
		var writers sync.WaitGroup
		for i := range commandCount {
			writers.Go(func() { c.propose(GroupID(1+i%(benchmarkGroupCount-1)), string(command)) })
		}
		writers.Wait()
	}
	var wireBytes int64
	for _, link := range links {
		wireBytes += link.ForwardedBytes.Load()
	}
	b.ReportMetric(countElections()-startCount, "elections")
	b.ReportMetric(float64(wireBytes)/float64(2*b.N*commandCount*len(command)), "wire/payload")
}
