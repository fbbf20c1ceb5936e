package replica

import (
	"errors"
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
	// finishedSegment is the last segment at the time of the last finished write.
	finishedSegment uint32
}

func (w *logWriter) enqueue(id GroupID, record consensus.Record) {
	w.records = append(w.records, wal.Record{Group: uint32(id), Record: record})
}

func (w *logWriter) flush() {
	if w.isIdle && len(w.records) > 0 {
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
	return frame
}

func (h *Host) runWriter() {
	var frame []wal.Record
	for h.update(func() { h.finishFrame(frame); frame = h.writer.takeFrame(frame) }) {
		if len(frame) > 0 {
			h.writeFrame(frame)
			continue
		}
		select {
		case <-h.ctx.Done():
		case <-h.writer.wake:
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
		h.metrics.syncSeconds.Observe(time.Since(start).Seconds())
		if (err != nil) != (h.getStorageError() != nil) {
			h.update(func() { h.setStorageError(err) })
		}
		return err
	})
}

// loadEntries runs load with a reader of the write-ahead log, and reports whether
// it succeeded. A released segment is no fault: a checkpoint has overtaken the read.
func (h *Host) loadEntries(id GroupID, load func(read func(consensus.Entry) ([]byte, error)) error) bool {
	err := load(func(entry consensus.Entry) ([]byte, error) { return h.log.ReadEntry(entry, nil) })
	if err != nil && !errors.Is(err, wal.ErrReleased) {
		h.ReportCorruption(id, err)
	}
	return err == nil
}

// CheckStorage returns the reason why this node cannot store new entries, or nil.
func (h *Host) CheckStorage() error {
	if err := h.getStorageError(); err != nil || !h.isLogFull.Load() {
		return err
	}
	return h.newLogFullError()
}

func (h *Host) newLogFullError() error {
	return ErrOverloaded.Errorf("the write-ahead log of node %d exceeds %d bytes, because checkpoints are failing or slow", h.config.Node, 2*h.config.MaxLogBytes)
}

func (h *Host) getStorageError() error {
	if err := h.storageError.Load(); err != nil {
		return *err
	}
	return nil
}

// setStorageError makes the node refuse proposals and entries and give up its
// leaderships, or, if cause is nil, resume.
func (h *Host) setStorageError(cause error) {
	if cause == nil {
		h.config.Logger.Info("The write-ahead log is writable again")
		h.storageError.Store(nil)
	} else {
		h.config.Logger.Error("The write-ahead log cannot be written; retrying", "err", cause)
		h.storageError.Store(new(ErrStorageFailed.Errorf("node %d cannot write its log: %w", h.config.Node, cause)))
	}
	for _, g := range *h.groups.Load() {
		g.updateEligibility()
		if cause != nil {
			g.failBatches(g.queue.take(), h.getStorageError())
			g.failProposals(h.getStorageError())
		}
	}
}
