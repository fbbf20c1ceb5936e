package ingest

import (
	"container/list"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"panedb/internal/budget"
	"panedb/internal/ingest/batch"
)

const (
	// A request that holds over 1/smallRequestDivisor of the write memory, or over
	// smallUploadBytes while its body arrives, leaves 1/headroomDivisor of it free.
	smallUploadBytes    = 512 << 10
	smallRequestDivisor = 32
	headroomDivisor     = 4
	// Only a raised --write-memory admits a request of over 1/oversizedRequestDivisor of the node's budget.
	oversizedRequestDivisor = 5
	// uploadTimeout bounds the time to receive a request body.
	uploadTimeout = 5 * time.Minute
	// An upload that has taken slowUploadTime is aborted if another write needs its memory.
	slowUploadTime = time.Second
	// abortTimeout bounds the wait for an aborted upload to release its memory.
	abortTimeout = 250 * time.Millisecond
)

// writeMemory is the part of the node's budget that the writes in progress hold.
type writeMemory struct {
	limit     int64
	budget    *budget.Budget
	account   *budget.Account
	usedBytes atomic.Int64
	lastPause atomic.Pointer[admissionPause]
	// overflow has getRequestLimit bytes beyond limit, which only forwarded writes use.
	overflow *semaphore.Weighted

	mutex   sync.Mutex
	uploads list.List // of *upload, oldest first
}

func (m *writeMemory) initialize(limit int64, nodeBudget *budget.Budget) {
	m.limit, m.budget, m.account = limit, nodeBudget, nodeBudget.NewAccount("writes", budget.ClassWrite)
	m.overflow = semaphore.NewWeighted(m.getRequestLimit())
}

func (m *writeMemory) isLarge(size int64) bool { return size > m.limit/smallRequestDivisor }

// isOversized reports whether a request of size, which usedBytes includes, is too large for the node's budget even without other requests.
func (m *writeMemory) isOversized(size int64) bool {
	queryBytes := m.budget.GetIdleFreeBytes() - m.budget.GetFreeBytes(budget.ClassRead)
	return size > m.budget.GetLimit()/oversizedRequestDivisor && size > m.usedBytes.Load()-size+queryBytes
}

// upload is a request body that is being received.
type upload struct {
	startedAt  time.Time
	controller *http.ResponseController
	header     http.Header // of the response
	// released is made when the upload is aborted, and closed when its memory is free.
	released chan struct{}
}

// getRequestLimit returns the most that one request can hold.
func (m *writeMemory) getRequestLimit() int64 { return m.limit - m.limit/headroomDivisor }

// reservation is the part of a writeMemory that one request holds.
type reservation struct {
	memory      *writeMemory
	sizeBytes   int64
	upload      *list.Element // nil unless the request has an HTTP body
	isUploading bool
	attempt     *attempt        // nil unless the request has an HTTP body
	pause       *admissionPause // the one that the request has started, or nil
	// rateError is set if the tenant was over its ingestion_rate when the request began.
	rateError error
	// isOversized is set if the node's budget has refused it for its own size.
	isOversized bool
}

// Reserve implements batch.Reserver. The sender is the queue, so it waits for other writes only in an admissionPause.
func (r *reservation) Reserve(size int64) error {
	if limit := r.memory.getRequestLimit(); r.sizeBytes+size > limit {
		return batch.ErrRequestTooLarge.Errorf("the request needs over %d bytes of memory, three quarters of %s; split it", limit, FlagMaxInFlightBytes)
	}
	// Only its timestamps can exempt such a request. It is decoded if that takes nothing from others, and its refusal is no fault.
	if r.rateError != nil && r.attempt != nil {
		if r.memory.usedBytes.Load()+size > r.memory.limit/headroomDivisor || r.grow(size) != nil {
			return r.rateError
		}
		return nil
	}
	err := r.grow(size)
	for err != nil && (r.memory.abortSlowUpload(r.upload) || r.waitForMemory(size)) {
		err = r.grow(size)
	}
	return err
}

func (r *reservation) grow(size int64) error {
	memory := r.memory
	limit := memory.limit
	if memory.isLarge(r.sizeBytes+size) || (r.isUploading && r.sizeBytes+size > smallUploadBytes) {
		limit = memory.getRequestLimit()
	}
	for {
		usedBytes := memory.usedBytes.Load()
		if usedBytes+size > limit {
			return ErrOverloaded.Errorf("the writes in progress hold %d bytes, and %s is %d", usedBytes, FlagMaxInFlightBytes, memory.limit)
		}
		if memory.usedBytes.CompareAndSwap(usedBytes, usedBytes+size) {
			break
		}
	}
	if err := memory.account.Reserve(size); err != nil {
		r.isOversized = memory.isOversized(r.sizeBytes + size)
		memory.usedBytes.Add(-size)
		return err
	}
	r.sizeBytes, r.isOversized = r.sizeBytes+size, false
	return nil
}

// release must follow finishUpload, if there was an upload.
func (r *reservation) release() {
	r.memory.account.Release(r.sizeBytes)
	r.memory.usedBytes.Add(-r.sizeBytes)
	if r.isUploadAborted() {
		close(r.upload.Value.(*upload).released)
	}
	if r.pause != nil {
		r.pause.cancel()
	}
	r.sizeBytes, r.upload = 0, nil
}

func (r *reservation) startUpload(writer http.ResponseWriter) {
	started := &upload{startedAt: time.Now(), controller: http.NewResponseController(writer), header: writer.Header()}
	_ = started.controller.SetReadDeadline(started.startedAt.Add(uploadTimeout)) // A closed connection fails the read too.
	r.memory.mutex.Lock()
	defer r.memory.mutex.Unlock()
	r.upload, r.isUploading = r.memory.uploads.PushBack(started), true
}

func (r *reservation) finishUpload() {
	r.memory.mutex.Lock()
	defer r.memory.mutex.Unlock()
	r.memory.uploads.Remove(r.upload)
	r.isUploading = false
	if r.isUploadAborted() {
		// If the body was complete, net/http would keep the connection, and cancel all its later requests.
		r.upload.Value.(*upload).header.Set("Connection", "close")
	}
}

// isUploadAborted reports whether another write has taken the memory. It must follow finishUpload.
func (r *reservation) isUploadAborted() bool {
	return r.upload != nil && r.upload.Value.(*upload).released != nil
}

// abortSlowUpload fails the oldest upload if it is slow and older than own, which may be
// nil. It reports whether that has freed memory.
func (m *writeMemory) abortSlowUpload(own *list.Element) bool {
	released := m.interruptOldestUpload(own)
	if released == nil {
		return false
	}
	select {
	case <-released:
		return true
	case <-time.After(abortTimeout):
		return false
	}
}

func (m *writeMemory) interruptOldestUpload(own *list.Element) (released <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	oldest := m.uploads.Front()
	if oldest == nil || oldest == own || time.Since(oldest.Value.(*upload).startedAt) < slowUploadTime {
		return nil
	}
	aborted := m.uploads.Remove(oldest).(*upload)
	aborted.released = make(chan struct{})
	_ = aborted.controller.SetReadDeadline(aborted.startedAt) // A closed connection fails the read too.
	return aborted.released
}
