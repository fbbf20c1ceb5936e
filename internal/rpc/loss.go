package rpc

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// TCP hides packet loss as stalls of random length, between which a link passes any check. So loss
// is read from the kernel's counts of retransmissions. Unlike delays, those do not grow when a
// process is paused or short of CPU.

const (
	// toleratedLossRate is the share of the segments that a link may lose indefinitely.
	toleratedLossRate = 0.05
	// A link is lossy once it has lost lossyExcess segments beyond that rate. One tick adds at most
	// maxExcessPerTick, so that a single burst does not suffice.
	lossyExcess      = 7
	maxExcessPerTick = 3
	// It stays lossy until cleanCheckCount consecutive checks have needed no retransmission.
	cleanCheckCount = 5
)

// segmentCounts counts TCP segments with data.
type segmentCounts struct{ sent, lost int32 }

// lossScore is a cumulative-sum test of a link's loss rate.
type lossScore struct {
	isLossy bool
	excess  float64
	// cleanCount is the number of consecutive clean checks while isLossy is set.
	cleanCount int
}

func (s *lossScore) recordSegments(counts segmentCounts) {
	s.excess = max(s.excess+min(float64(counts.lost)-toleratedLossRate*float64(counts.sent), maxExcessPerTick), 0)
	s.isLossy = s.isLossy || s.excess >= lossyExcess
}

func (s *lossScore) recordCheck(isClean bool) {
	if s.cleanCount++; !isClean {
		s.cleanCount = 0
	} else if s.cleanCount == cleanCheckCount {
		*s = lossScore{}
	}
}

// segmentCounter reads the counts of one socket. The zero value counts nothing.
type segmentCounter struct {
	socket     syscall.RawConn
	total      segmentCounts
	ackedBytes uint64
}

// newSegmentCounter returns the counter of the TCP socket under a stream.
func newSegmentCounter(stream net.Conn) (counter segmentCounter) {
	if socket, isSocket := unwrapStream(stream).(syscall.Conn); isSocket {
		counter.socket, _ = socket.SyscallConn() // It is nil after an error.
	}
	return counter
}

// takeCounts returns the segments since its last result. Those of a socket that delivers nothing are
// left for later, because its peer may be down.
func (c *segmentCounter) takeCounts() (counts segmentCounts) {
	if c.socket == nil {
		return counts
	}
	_ = c.socket.Control(func(descriptor uintptr) { // A closed socket counts nothing.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || info.Bytes_acked == c.ackedBytes {
			return
		}
		// A retransmission that the peer reports as a duplicate was no loss.
		total := segmentCounts{sent: int32(info.Data_segs_out), lost: int32(info.Total_retrans - info.Dsack_dups)}
		counts = segmentCounts{sent: total.sent - c.total.sent, lost: total.lost - c.total.lost}
		c.total, c.ackedBytes = total, info.Bytes_acked
	})
	return counts
}
