package partition

import "panedb/internal/store"

// CountProducers returns the number of producers whose progress the open replicas track.
func (s *Set) CountProducers() int { return int(s.producerCount.Load()) }

// HasProducer reports whether the replica tracks the producer of the series with a canonical key.
func (r *Replica) HasProducer(key []byte) bool {
	return r.producers.HasProducer(store.ComputeProducer(key))
}

// publishProducerCount sets the replica's part of Set.CountProducers. Only apply, open and Close call it.
func (r *Replica) publishProducerCount(count int) {
	if count != r.producerCount {
		r.set.producerCount.Add(int64(count - r.producerCount))
		r.producerCount = count
	}
}
