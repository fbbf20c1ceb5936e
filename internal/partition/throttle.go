package partition

import "panedb/internal/replica"

var _ replica.Throttled = (*Replica)(nil)

// IsTooLargeToCatchUp implements replica.Throttled.
func (r *Replica) IsTooLargeToCatchUp() bool { return r.store.IsTooLargeToCatchUp() }
