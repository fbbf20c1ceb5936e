package partition

import (
	"sync/atomic"

	"panedb/internal/budget"
)

// memoryCharge is the part of one replica in an account of its Set. Only apply, open and Close change it.
type memoryCharge struct{ sizeBytes atomic.Int64 }

func (c *memoryCharge) setSize(account *budget.Account, sizeBytes int) {
	if difference := int64(sizeBytes) - c.sizeBytes.Load(); difference != 0 {
		c.sizeBytes.Add(difference)
		account.Add(difference)
	}
}

func (r *Replica) publishOwnershipBytes(sizeBytes int) {
	if difference := sizeBytes - r.ownershipBytes; difference != 0 {
		r.set.ownershipBytes.Add(int64(difference))
		r.ownershipBytes = sizeBytes
	}
}

func (r *Replica) chargeMemory() {
	streamBytes, streamPageBytes := r.senderStreams.getSizeBytes()
	r.publishOwnershipBytes(r.instruments.getPageBytes() + streamPageBytes/2)
	r.deltaCharge.setSize(r.set.deltaMemory, r.deltas.GetSizeBytes())
	r.metadataCharge.setSize(r.set.metadataMemory, r.metadata.otherBytes)
	r.arrivalCharge.setSize(r.set.arrivalMemory, r.selections.Arrivals.GetSizeBytes())
	r.heldCharge.setSize(r.set.heldMemory, r.pairs.GetHeldBytes())
	r.instrumentCharge.setSize(r.set.instrumentMemory, r.instruments.getSizeBytes()+streamBytes+r.expiredDeltas.GetSizeBytes())
}
