package syncutil

import (
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func spinFor(duration time.Duration) {
	for start := time.Now(); time.Since(start) < duration; {
	}
}

// BenchmarkRoundTripBesideLoops times two TCP echoes in sequence. All processors but one run a loop that yields
// each millisecond, and two goroutines compute for 30 ms after each echo of their own.
func BenchmarkRoundTripBesideLoops(b *testing.B) {
	const clientCount, requestCount, longTaskDuration = 8, 300, 30 * time.Millisecond
	for name, yield := range map[string]func(){"Gosched": runtime.Gosched, "Yield": Yield} {
		b.Run(name, func(b *testing.B) {
			var isStopped atomic.Bool
			var busyTime atomic.Int64
			var loops, clients sync.WaitGroup
			startLoop := func(duration time.Duration, pause func()) {
				loops.Go(func() {
					for ; !isStopped.Load(); pause() {
						spinFor(duration)
						busyTime.Add(int64(duration))
					}
				})
			}
			for range runtime.GOMAXPROCS(0) - 1 {
				startLoop(time.Millisecond, yield)
			}
			for range 2 {
				connection := dialEcho(b)
				startLoop(longTaskDuration, func() {
					time.Sleep(rand.N(longTaskDuration * 4 / 3))
					exchangeByte(b, connection)
				})
			}
			durations := make([]time.Duration, clientCount*requestCount*b.N)
			for own := range slices.Chunk(durations, requestCount*b.N) {
				connection := dialEcho(b)
				clients.Go(func() {
					for i := range own {
						start := time.Now()
						exchangeByte(b, connection)
						exchangeByte(b, connection)
						own[i] = time.Since(start)
						time.Sleep(rand.N(10 * time.Millisecond))
					}
				})
			}
			clients.Wait()
			isStopped.Store(true)
			loops.Wait()
			slices.Sort(durations)
			b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(float64(busyTime.Load())/float64(b.Elapsed()), "loop-cores")
		})
	}
}

func exchangeByte(b *testing.B, connection net.Conn) {
	message := []byte{0}
	_, writeErr := connection.Write(message)
	if _, err := connection.Read(message); err != nil || writeErr != nil {
		b.Error(writeErr, err)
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

func TestYieldReturnsAndReusesItsPipes(t *testing.T) {
	const goroutineCount = 16
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // No processor is idle.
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
