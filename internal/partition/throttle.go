package partition

import "panedb/internal/replica"

var _ replica.Throttled = (*Replica)(nil)

// IsTooLargeForBacklog implements replica.Throttled.
func (r *Replica) IsTooLargeForBacklog() bool { return r.store.IsTooLargeForBacklog() }
