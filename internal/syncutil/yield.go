package syncutil

import (
	"errors"
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
)

// Yield lets all runnable goroutines, and those whose sockets are ready, run before the caller continues.
//
// runtime.Gosched leaves the caller runnable, and a processor polls the network, or steals from the queues
// of others, only if it finds no runnable goroutine. While background loops occupy all processors, each network
// hop of a request would therefore wait 10 to 20 ms. Yield waits in the network poller instead, for a pipe that
// is already readable, and then sleeps if goroutines are queued (journal/background-work.md).
func Yield() {
	if queuedCount, idleCount := readSchedulerLoad(); queuedCount == 0 && idleCount > 0 {
		return // The idle processor polls.
	}
	if pipe := yieldPipes.take(); pipe != nil && pipe.waitForPoll() == nil {
		yieldPipes.put(pipe)
	} else {
		runtime.Gosched()
	}
	if queuedCount, _ := readSchedulerLoad(); queuedCount > 0 {
		time.Sleep(stealDuration)
	}
}

// stealDuration lets a processor take a few goroutines from others. A longer sleep leaves it idle more often.
const stealDuration = 30 * time.Microsecond

// readSchedulerLoad returns the approximate numbers of runnable goroutines and of idle processors.
func readSchedulerLoad() (queuedCount, idleCount int) {
	samples := [...]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
	metrics.Read(samples[:])
	return int(samples[0].Value.Uint64()), int(samples[2].Value.Uint64()) - int(samples[1].Value.Uint64())
}

// A turn lasts half as long as the wait before it, within these bounds. Goroutines that never yield run
// for maxTurnDuration at a time, and would otherwise starve the loop.
const minTurnDuration, maxTurnDuration = time.Millisecond, 10 * time.Millisecond

// Turn divides a long computation on one goroutine. The zero value begins at the first call of YieldIfDue.
type Turn struct{ end time.Time }

// YieldIfDue calls Yield if the turn has ended. The caller should hold no mutex.
func (t *Turn) YieldIfDue() {
	switch now := time.Now(); {
	case t.end.IsZero():
		t.end = now.Add(minTurnDuration)
	case !now.Before(t.end):
		Yield()
		waitTime := time.Since(now)
		t.end = now.Add(waitTime + min(max(waitTime/2, minTurnDuration), maxTurnDuration))
	}
}

// yieldPipe is empty between two calls of waitForPoll.
type yieldPipe struct {
	reader, writer *os.File
	rawReader      syscall.RawConn
	buffer         [1]byte
}

func newYieldPipe() *yieldPipe {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil
	}
	rawReader, _ := reader.SyscallConn() // It fails only for a nil file.
	return &yieldPipe{reader: reader, writer: writer, rawReader: rawReader}
}

func (p *yieldPipe) waitForPoll() error {
	var isWritten bool
	var writeErr error
	// The poller discards the events that precede a read, so the first attempt writes.
	err := p.rawReader.Read(func(uintptr) (isDone bool) {
		if isWritten {
			return true
		}
		_, writeErr = p.writer.Write(p.buffer[:])
		isWritten = true
		return writeErr != nil
	})
	if err == nil && writeErr == nil {
		_, err = p.reader.Read(p.buffer[:])
	}
	return errors.Join(err, writeErr)
}

// pipeStack holds the idle pipes. There are at most as many as goroutines have yielded at once.
type pipeStack struct {
	mutex sync.Mutex
	idle  []*yieldPipe
}

var yieldPipes pipeStack

func (s *pipeStack) take() *yieldPipe {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	last := len(s.idle) - 1
	if last < 0 {
		return newYieldPipe()
	}
	pipe := s.idle[last]
	s.idle = s.idle[:last]
	return pipe
}

func (s *pipeStack) put(pipe *yieldPipe) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idle = append(s.idle, pipe)
}
