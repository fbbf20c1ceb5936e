package replica

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

// The benchmarks run three hosts with 64 groups in one process, with default
// timeouts, TLS over loopback and real fsyncs. "cores" is the whole process.
const benchmarkGroupCount = 64

type emptyMachine struct{}

func (emptyMachine) Apply(uint64, [][]byte, []any) {}
func (emptyMachine) NeedsCheckpoint() bool         { return false }
func (emptyMachine) Close() error                  { return nil }
func (emptyMachine) Checkpoint() func() (Snapshot, error) {
	return func() (Snapshot, error) { return Snapshot{}, nil }
}

func newBenchmarkCluster(b *testing.B, configure func(*Config)) *testCluster {
	c := newTestCluster(b, 3, func(config *Config) {
		config.TickInterval, config.FlushInterval, config.MaxLogBytes = 0, 0, 1<<30
		config.Factory = func(GroupID, string, []byte) (StateMachine, error) { return emptyMachine{}, nil }
		if configure != nil {
			configure(config)
		}
	})
	for group := range GroupID(benchmarkGroupCount) {
		first := topology.NodeID(group%3 + 1)
		require.NoError(b, c.getHost(first).CreateGroup(group, []topology.NodeID{first, first%3 + 1, (first+1)%3 + 1}))
	}
	for group := range GroupID(benchmarkGroupCount) {
		c.waitForCatchUp(group, 1, 2, 3)
	}
	time.Sleep(time.Second)
	return c
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureCores returns the function that reports the CPU use since the call.
func measureCores(b *testing.B) func() {
	start, startCPU := time.Now(), getCPUTime()
	return func() { b.ReportMetric((getCPUTime()-startCPU).Seconds()/time.Since(start).Seconds(), "cores") }
}

type latencies struct {
	mutex  sync.Mutex
	values []time.Duration
}

func (l *latencies) add(start time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.values = append(l.values, time.Since(start))
}

func (l *latencies) report(b *testing.B, name string) {
	slices.Sort(l.values)
	for _, percent := range []int{50, 99} {
		b.ReportMetric(l.values[len(l.values)*percent/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percent))
	}
}

func BenchmarkIdle(b *testing.B) {
	newBenchmarkCluster(b, nil)
	defer measureCores(b)()
	for b.Loop() {
		time.Sleep(100 * time.Millisecond)
	}
}

// BenchmarkSteady is open-loop. One operation is 2 ms of commands of 5,000
// bytes (a 500-series scrape); 6 of them make 15 MB/s. A ReadIndex runs every 50 ms.
func BenchmarkSteady(b *testing.B) {
	for _, flushInterval := range []time.Duration{1, 10 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond} {
		b.Run(fmt.Sprint("flush=", flushInterval), func(b *testing.B) {
			c, command := newBenchmarkCluster(b, func(config *Config) { config.FlushInterval = flushInterval }), make([]byte, 5000)
			var acknowledgements, reads latencies
			var pending sync.WaitGroup
			reportCores, scheduled := measureCores(b), time.Now()
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				scheduled = scheduled.Add(2 * time.Millisecond)
				time.Sleep(time.Until(scheduled))
				start := scheduled
				for j := range 6 {
					group := GroupID(1 + (i*6+j)*37%(benchmarkGroupCount-1))
					pending.Add(1)
					require.NoError(b, c.getHost(c.findLeader(group)).Enqueue(group, command, func(any, error) { acknowledgements.add(start); pending.Done() }))
				}
				if i%25 == 0 {
					pending.Go(func() {
						defer reads.add(time.Now())
						_, _ = c.getHost(2).ReadIndex(b.Context(), MetadataGroup)
					})
				}
			}
			pending.Wait()
			reportCores()
			acknowledgements.report(b, "ack")
			reads.report(b, "read")
		})
	}
}

// BenchmarkBulk is closed-loop, with 512 commands of 50,000 bytes outstanding.
func BenchmarkBulk(b *testing.B) {
	c, command, slots := newBenchmarkCluster(b, nil), make([]byte, 50_000), make(chan struct{}, 512)
	defer measureCores(b)()
	b.SetBytes(int64(len(command)))
	for i := 0; b.Loop(); i++ {
		group := GroupID(i % benchmarkGroupCount)
		slots <- struct{}{}
		require.NoError(b, c.getHost(c.findLeader(group)).Enqueue(group, command, func(any, error) { <-slots }))
	}
}

func BenchmarkReadIndex(b *testing.B) {
	c := newBenchmarkCluster(b, nil)
	leader := c.findLeader(MetadataGroup)
	for name, id := range map[string]topology.NodeID{"leader": leader, "follower": leader%3 + 1} {
		b.Run(name, func(b *testing.B) {
			var reads latencies
			for b.Loop() {
				start := time.Now()
				_, err := c.getHost(id).ReadIndex(b.Context(), MetadataGroup)
				reads.add(start)
				require.NoError(b, err)
			}
			reads.report(b, "read")
		})
	}
}

// BenchmarkFailover reports how long the slowest group takes no write after a
// node stops without a handover, and after it restarts.
func BenchmarkFailover(b *testing.B) {
	c := newBenchmarkCluster(b, nil)
	writeAll := func() {
		var writers sync.WaitGroup
		for group := range GroupID(benchmarkGroupCount) {
			writers.Go(func() { c.propose(group, "a") })
		}
		writers.Wait()
	}
	var afterStop, afterRestart time.Duration
	for i := 0; b.Loop(); i++ {
		id, start := topology.NodeID(i%3+1), time.Now()
		c.stop(id)
		writeAll()
		afterStop = max(afterStop, time.Since(start))
		c.start(id)
		for end := time.Now().Add(2 * time.Second); time.Now().Before(end); {
			start = time.Now()
			writeAll()
			afterRestart = max(afterRestart, time.Since(start))
		}
	}
	b.ReportMetric(afterStop.Seconds(), "worst-stop-s")
	b.ReportMetric(afterRestart.Seconds(), "worst-restart-s")
}
