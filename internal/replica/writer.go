package replica

import (
	"errors"
	"slices"
	"time"

	"panedb/internal/replica/consensus"
	"panedb/internal/replica/wal"
	"panedb/internal/syncutil"
)

// targetFrameBytes bounds one write, and with it the memory of a replay.
const targetFrameBytes = 8 << 20

// logWriter is the queue of the goroutine that commits all groups' records
// together. The limits on pending proposals and on each leader's bytes in flight
// bound it. Host.mutex guards it.
type logWriter struct {
	wake    chan struct{}
	records []wal.Record
	isIdle  bool
	// needsNewSegment is set until the writer has tried to start a segment.
	needsNewSegment bool
	// finishedSegment is the last segment at the time of the last finished write.
	finishedSegment uint32
	// isWriting is set during the write of a frame, which has lasted for pendingTicks.
	isWriting    bool
	pendingTicks uint64
	// finishedTicks holds the durations of the last writes.
	finishedTicks [3]uint64
}

// measureConsecutiveTicks returns the duration of the last two writes. An entry waits for the
// running write and then for its own, and an epoch needs several entries in sequence.
func (w *logWriter) measureConsecutiveTicks() uint64 {
	return w.finishedTicks[0] + max(w.pendingTicks, w.finishedTicks[1])
}

func (w *logWriter) enqueue(id GroupID, record consensus.Record) {
	w.records = append(w.records, wal.Record{Group: uint32(id), Record: record})
}

func (w *logWriter) flush() {
	if w.isIdle && (len(w.records) > 0 || w.needsNewSegment) {
		w.isIdle = false
		syncutil.Signal(w.wake)
	}
}

// takeFrame moves the records of the next write to frame.
func (w *logWriter) takeFrame(frame []wal.Record) []wal.Record {
	count := 0
	for size := 0; count < len(w.records) && size < targetFrameBytes; count++ {
		for _, entry := range w.records[count].Entries {
			size += int(entry.Size)
		}
	}
	clear(frame)
	frame = append(frame[:0], w.records[:count]...)
	remainingCount := copy(w.records, w.records[count:])
	clear(w.records[remainingCount:])
	w.records, w.isIdle = w.records[:remainingCount], count == 0
	if w.isWriting {
		copy(w.finishedTicks[1:], w.finishedTicks[:])
		w.finishedTicks[0] = w.pendingTicks
	}
	w.isWriting, w.pendingTicks = count > 0, 0
	return frame
}

func (h *Host) runWriter() {
	var frame []wal.Record
	var hasPeers, startsSegment bool
	takeWork := func() {
		h.finishFrame(frame)
		h.writer.needsNewSegment = h.writer.needsNewSegment && !startsSegment
		frame, hasPeers, startsSegment = h.writer.takeFrame(frame), len(h.network.peers) > 0, h.writer.needsNewSegment
	}
	for h.update(takeWork) {
		if startsSegment {
			if err := h.log.StartSegment(); err != nil {
				h.config.Logger.Warn("Starting a segment of the write-ahead log failed", "err", err)
			}
		}
		if len(frame) > 0 {
			h.writeFrame(frame)
		}
		if len(frame) > 0 || startsSegment {
			continue
		}
		select {
		case <-h.ctx.Done():
		case <-h.writer.wake:
		}
		if hasPeers {
			time.Sleep(h.flusher.getLogDelay())
		}
	}
}

func (h *Host) finishFrame(frame []wal.Record) {
	for i := range frame {
		h.getGroup(GroupID(frame[i].Group)).touch().FinishRecord(frame[i].Entries)
	}
	h.writer.finishedSegment = h.log.GetLastSegmentNumber()
}

// writeFrame returns once the frame is durable or the host has closed. Raft has
// not acknowledged anything in it, so after a failure it is simply written again.
func (h *Host) writeFrame(frame []wal.Record) {
	for i := range frame {
		h.loadEntries(GroupID(frame[i].Group), frame[i].Load)
	}
	_ = diskRetryPolicy.Run(h.ctx, func() error { // It fails only when the host closes.
		start := time.Now()
		err := h.log.Write(frame)
		if err == nil && slices.ContainsFunc(frame, h.isOnlyCopy) {
			err = h.log.SyncExtent()
		}
		h.metrics.syncSeconds.Observe(time.Since(start).Seconds())
		if (err != nil) != (h.getStorageError() != nil) {
			h.update(func() { h.setStorageError(err) })
		}
		return err
	})
}

// isOnlyCopy reports whether no other voter could reveal the loss of a record.
func (h *Host) isOnlyCopy(record wal.Record) bool {
	status := h.getGroup(GroupID(record.Group)).status.Load()
	return status != nil && len(status.Voters) == 1
}

// loadEntries runs load with a reader of the write-ahead log, and reports whether
// it succeeded. A released segment is no fault: a checkpoint has overtaken the read.
func (h *Host) loadEntries(id GroupID, load func(read func(consensus.Entry) ([]byte, error)) error) bool {
	err := load(func(entry consensus.Entry) ([]byte, error) { return h.log.ReadEntry(entry, nil) })
	if err != nil && !errors.Is(err, wal.ErrReleased) && !isTransient(err) {
		h.ReportCorruption(id, err)
	}
	return err == nil
}
