package syncutil

import (
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// BenchmarkRoundTripBesideLoops times a TCP echo while every processor runs a loop that yields each millisecond.
func BenchmarkRoundTripBesideLoops(b *testing.B) {
	for name, yield := range map[string]func(){"Gosched": runtime.Gosched, "Yield": Yield} {
		b.Run(name, func(b *testing.B) {
			client := dialEcho(b)
			var isStopped atomic.Bool
			var turnCount atomic.Int64
			var loops sync.WaitGroup
			for range runtime.GOMAXPROCS(0) {
				loops.Go(func() {
					for !isStopped.Load() {
						for start := time.Now(); time.Since(start) < time.Millisecond; {
						}
						turnCount.Add(1)
						yield()
					}
				})
			}
			var durations []time.Duration
			for message := []byte{0}; b.Loop(); {
				start := time.Now()
				_, _ = client.Write(message)
				if _, err := client.Read(message); err != nil {
					b.Error(err)
				}
				durations = append(durations, time.Since(start))
				time.Sleep(time.Millisecond)
			}
			isStopped.Store(true)
			loops.Wait()
			slices.Sort(durations)
			b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(float64(turnCount.Load())/1000/b.Elapsed().Seconds(), "loop-cores")
		})
	}
}

func dialEcho(b *testing.B) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { client.Close() })
	server, err := listener.Accept()
	if err != nil {
		b.Fatal(err)
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(struct{ io.Writer }{server}, struct{ io.Reader }{server})
	}()
	return client
}

func BenchmarkYield(b *testing.B) {
	for b.Loop() {
		Yield()
	}
}

func TestYieldReturnsAndReusesItsPipes(t *testing.T) {
	const goroutineCount = 16
	var running sync.WaitGroup
	for range goroutineCount {
		running.Go(func() {
			for range 200 {
				Yield()
			}
		})
	}
	running.Wait()
	if count := len(yieldPipes.idle); count == 0 || count > goroutineCount {
		t.Errorf("%d goroutines left %d idle pipes, expected 1 to %d", goroutineCount, count, goroutineCount)
	}
}
