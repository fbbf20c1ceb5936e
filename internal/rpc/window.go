package rpc

import "time"

const (
	minWindowBytes = 512 << 10
	maxWindowBytes = 32 << 20
	// maxQueueDelay is the growth of the round trip from which the window shrinks.
	maxQueueDelay = 4 * time.Millisecond
)

// fragmentWindow bounds the unacknowledged bytes of large replies. TCP alone fills every buffer of the
// path, and small frames of all connections to the peer then wait behind megabytes. The window grows
// only while the round trip stays near its minimum, so it also fills a long link.
type fragmentWindow struct {
	// extraBytes is the part of the limit above minWindowBytes.
	inFlightBytes, extraBytes int
	inFlight                  []sentFragment
	minRoundTrip              time.Duration
}

type sentFragment struct {
	size   int
	sentAt time.Time
}

func (w *fragmentWindow) isOpen() bool { return w.inFlightBytes < minWindowBytes+w.extraBytes }

func (w *fragmentWindow) recordSent(size int, now time.Time) {
	w.inFlight, w.inFlightBytes = append(w.inFlight, sentFragment{size, now}), w.inFlightBytes+size
}

// recordAck acknowledges the oldest fragment in flight.
func (w *fragmentWindow) recordAck(now time.Time) {
	if len(w.inFlight) == 0 {
		return
	}
	oldest := w.inFlight[0]
	roundTrip := now.Sub(oldest.sentAt)
	if w.minRoundTrip == 0 || roundTrip < w.minRoundTrip {
		w.minRoundTrip = roundTrip
	}
	if roundTrip > w.minRoundTrip+maxQueueDelay {
		w.extraBytes = max(w.extraBytes-oldest.size/4, 0)
	} else if !w.isOpen() {
		w.extraBytes = min(w.extraBytes+oldest.size/2, maxWindowBytes-minWindowBytes)
	}
	w.inFlight, w.inFlightBytes = w.inFlight[1:], w.inFlightBytes-oldest.size
}
