package work

import (
	"cmp"
	"slices"
	"time"

	"panedb/internal/tenant"
)

// The tags of a Queue order the jobs of one tenant. While several tenants have jobs, their lists are merged
// by the virtual time at which each job would finish if the tenants shared the cores by weight.

// tenantShare is the state of a tenant that has jobs in a Queue.
type tenantShare struct {
	id       tenant.ID
	jobCount int
	weight   float64
	// start is the virtual time at which its first job begins, and end that at which its last one finishes.
	start, end time.Duration
}

func (s *tenantShare) scaleCost(cost time.Duration) time.Duration {
	return time.Duration(float64(cost) / s.weight)
}

// SetWeights must precede Admit. getWeight returns 0 for the default of 1.
func (q *Queue) SetWeights(getWeight func(tenant.ID) float64) { q.getWeight = getWeight }

func (q *Queue) findWeight(id tenant.ID) float64 {
	const minWeight = 1e-3 // It keeps virtual times from overflowing.
	if q.getWeight == nil {
		return 1
	}
	return max(cmp.Or(q.getWeight(id), 1), minWeight)
}

// The methods below require the mutex.

// joinShare adds a job to a share. A new one begins with the earliest of the others.
func (q *Queue) joinShare(id tenant.ID, weight float64) *tenantShare {
	index := slices.IndexFunc(q.shares, func(share *tenantShare) bool { return share.id == id })
	if index < 0 {
		added := &tenantShare{id: id}
		if len(q.shares) == 1 { // A single tenant's virtual time is that of its tags.
			q.shares[0].start = q.jobs[0].tag - q.jobs[0].cost
		}
		if len(q.shares) > 0 {
			added.start = slices.MinFunc(q.shares, func(a, b *tenantShare) int { return cmp.Compare(a.start, b.start) }).start
		}
		index, q.shares = len(q.shares), append(q.shares, added)
	}
	share := q.shares[index]
	share.jobCount, share.weight = share.jobCount+1, weight
	return share
}

// leaveShare removes a job from its share, and charges it if it has run.
func (q *Queue) leaveShare(job *Ticket, hasRun bool) {
	share := job.share
	if hasRun {
		share.start += share.scaleCost(job.cost)
	}
	if share.jobCount--; share.jobCount == 0 {
		q.shares = slices.DeleteFunc(q.shares, func(other *tenantShare) bool { return other == share })
	}
}

// mergeShares orders the jobs by rank. It keeps the order within each tenant.
func (q *Queue) mergeShares() {
	if len(q.shares) < 2 {
		return
	}
	for _, share := range q.shares {
		share.end = share.start
	}
	for _, job := range q.jobs {
		job.share.end += job.share.scaleCost(job.cost)
		job.rank = job.share.end
	}
	slices.SortStableFunc(q.jobs, func(a, b *Ticket) int { return cmp.Compare(a.rank, b.rank) })
}
