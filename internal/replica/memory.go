package replica

import "panedb/internal/replica/consensus"

const (
	// A command is refused if the group, or the host, already has this many bytes
	// that are accepted but not yet applied.
	maxGroupPendingBytes = 32 << 20
	maxHostPendingBytes  = 256 << 20
	// On a small node, pending commands get 1/pendingShareDivisor of the memory budget, and each
	// group's buffers 1/bufferShareDivisor.
	pendingShareDivisor = 16
	bufferShareDivisor  = 1024
	minBufferBytes      = 256 << 10
)

func (h *Host) getMaxPendingBytes() int64 {
	return min(maxHostPendingBytes, h.config.Budget.GetLimit()/pendingShareDivisor)
}

func (h *Host) getGroupBufferBytes() uint64 {
	return uint64(min(max(h.config.Budget.GetLimit()/bufferShareDivisor, minBufferBytes), consensus.MaxBufferBytes))
}

// updateMemoryAccount requires h.mutex.
func (h *Host) updateMemoryAccount() {
	sizeBytes := h.flusher.pendingBytes.Load()
	for _, g := range *h.groups.Load() {
		sizeBytes += g.protocol.CountMemoryBytes()
	}
	h.memory.Set(sizeBytes)
}
