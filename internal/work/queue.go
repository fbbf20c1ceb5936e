package work

import (
	"context"
	"slices"
	"sync"
	"time"

	"panedb/internal/errid"
	"panedb/internal/tenant"
)

// ErrOverloaded refuses a job that could not finish in time.
var ErrOverloaded = errid.Define("query-overload", errid.Unavailable)

const (
	// maxDelay bounds the predicted wait of a job, whatever its deadline. Clients
	// seldom state their timeout, and Grafana's is 30 s.
	maxDelay = 30 * time.Second
	// maxJobCount bounds the length of the queue.
	maxJobCount = 8192
	// A queue that has had waiting jobs for saturationTime without a break does not hold a mere burst.
	// A query passes it several times, so long waits would only spend work on queries that time out.
	// A job then waits at most saturatedDelay, plus delayPerCost times its cost.
	saturationTime, saturatedDelay, delayPerCost = 10 * time.Second, 4 * time.Second, 10
	// During an advance, a job of over longJobCost starts only if fewer than longJobLimit jobs have a lower tag.
	// Such jobs run outside the evaluation workers too, where they would take the cores from the advance.
	longJobCost, longJobLimit = 20 * time.Millisecond, 2
)

// Queue admits jobs by fair queueing. In virtual time, a job begins with the earliest
// job in the queue, or after the last one of its shape. Its tag is that time plus its
// cost. It starts once fewer jobs than cores have a lower tag, so shapes alternate,
// and a cheap job starts at once beside any number of expensive ones. That holds within
// each tenant; see shares.go for several.
//
// A nil *Queue admits everything. Its methods are safe for concurrent use.
type Queue struct {
	coreCount int
	getWeight func(tenant.ID) float64

	mutex sync.Mutex
	// jobs holds the waiting and running jobs, by tag. The first coreCount run.
	jobs         []*Ticket
	shares       []*tenantShare
	waitingCount int
	advanceCount int
	// throughput counts the time in which some job was waiting. emptyAt is when none last was.
	throughput         Throughput
	updatedAt, emptyAt time.Time
	refusalCount       int64
}

// NewQueue returns a Queue for that many cores.
func NewQueue(coreCount int) *Queue {
	return &Queue{coreCount: coreCount, throughput: Throughput{ServedCost: time.Duration(coreCount) * time.Second, BusyTime: time.Second}}
}

// Ticket is the admission of one job. A nil *Ticket is that of reserved work.
type Ticket struct {
	queue     *Queue
	shape     uint64
	share     *tenantShare
	cost, tag time.Duration
	// rank orders the jobs of several tenants. priority is the result of GetTag.
	rank, priority time.Duration
	// A job must start by latestStart, and finish by deadline.
	latestStart, deadline time.Time
	// decision gets nil when the job may run, or its refusal. It is nil afterwards.
	decision chan error
}

// Admit waits until a job of the estimated cost may run for the Origin of ctx. It
// fails with ErrOverloaded as soon as the jobs ahead of it leave too little time
// before the deadline of ctx. The caller must Release the Ticket.
func (q *Queue) Admit(ctx context.Context, cost time.Duration) (*Ticket, error) {
	origin := GetOrigin(ctx)
	if q == nil || origin.IsReserved {
		return nil, nil
	}
	now, decision := time.Now(), make(chan error, 1)
	ticket := &Ticket{
		queue: q, shape: origin.Shape, cost: min(max(cost, time.Microsecond), time.Hour),
		latestStart: now.Add(maxDelay), deadline: now.Add(time.Hour), decision: decision,
	}
	if deadline, found := ctx.Deadline(); found {
		ticket.deadline = deadline
	}
	q.insertJob(ticket, origin.GetTenant(), q.findWeight(origin.GetTenant()))
	select {
	case err := <-decision:
		return ticket, err
	case <-ctx.Done():
		ticket.Release()
		return nil, ctx.Err()
	}
}

// BeginAdvance limits the long jobs that start until the caller calls end.
func (q *Queue) BeginAdvance() (end func()) {
	q.addAdvances(1)
	return func() { q.addAdvances(-1) }
}

func (q *Queue) addAdvances(count int) {
	if q == nil {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.updateThroughput()
	q.advanceCount += count
	q.startJobs()
}

func (q *Queue) insertJob(ticket *Ticket, tenantID tenant.ID, weight float64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.updateThroughput()
	if q.isSaturated() {
		ticket.latestStart = q.updatedAt.Add(min(saturatedDelay+delayPerCost*ticket.cost, maxDelay))
	}
	ticket.share = q.joinShare(tenantID, weight)
	ticket.tag = q.findVirtualStart(ticket) + ticket.cost
	index := slices.IndexFunc(q.jobs, func(job *Ticket) bool { return job.share == ticket.share && job.tag > ticket.tag })
	if index < 0 {
		index = len(q.jobs)
	}
	q.jobs = slices.Insert(q.jobs, index, ticket)
	q.mergeShares()
	q.waitingCount++
	q.startJobs()
	q.refuseLateJobs(ticket)
}

// refuseLateJobs removes the waiting jobs that would miss their times. Cheaper jobs
// will overtake newJob, so its delay counts twice. It requires the mutex.
func (q *Queue) refuseLateJobs(newJob *Ticket) {
	costAhead, countAhead := time.Duration(0), 0
	q.jobs = slices.DeleteFunc(q.jobs, func(job *Ticket) bool {
		delay := q.throughput.PredictDuration(costAhead)
		start := q.updatedAt.Add(delay)
		if job == newJob {
			start = start.Add(delay)
		}
		isLate := start.After(job.latestStart) || start.Add(q.throughput.PredictDuration(job.cost)).After(job.deadline)
		if job.decision == nil || !isLate && countAhead < maxJobCount {
			countAhead++
			costAhead += job.cost
			return false
		}
		q.refusalCount++
		q.leaveShare(job, false)
		q.decideJob(job, ErrOverloaded.Errorf("the node is too busy to finish the query in time: %s of work is ahead of it; retry later", delay.Round(time.Millisecond)))
		return true
	})
}

// decideJob ends the wait of job. It requires the mutex.
func (q *Queue) decideJob(job *Ticket, err error) {
	job.decision <- err
	job.decision = nil
	q.waitingCount--
}

// findVirtualStart requires the mutex.
func (q *Queue) findVirtualStart(added *Ticket) (start time.Duration) {
	hasStart := false
	for _, job := range slices.Backward(q.jobs) {
		switch {
		case job.share != added.share:
		case job.shape == added.shape:
			return job.tag
		case !hasStart || job.tag-job.cost < start:
			start, hasStart = job.tag-job.cost, true
		}
	}
	return start
}

// startJobs requires the mutex.
func (q *Queue) startJobs() {
	for index, job := range q.jobs[:min(len(q.jobs), q.coreCount)] {
		if job.decision != nil && (q.advanceCount == 0 || index < longJobLimit || job.cost <= longJobCost) {
			if job.priority = job.tag; len(q.shares) > 1 {
				job.priority = job.rank
			}
			q.decideJob(job, nil)
		}
	}
}

// updateThroughput requires the mutex. It must precede each change of waitingCount.
func (q *Queue) updateThroughput() {
	now := time.Now()
	if q.waitingCount > 0 {
		q.throughput.AddBusyTime(now.Sub(q.updatedAt))
	} else {
		q.emptyAt = now
	}
	q.updatedAt = now
}

// isSaturated requires the mutex.
func (q *Queue) isSaturated() bool {
	return q.waitingCount > 0 && time.Since(q.emptyAt) > saturationTime
}

// IsSaturated reports that jobs have been waiting for a long time without a break.
func (q *Queue) IsSaturated() bool {
	if q == nil {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.isSaturated()
}

// GetTag orders running jobs: the one with the lowest tag should get the next core.
// It is 0 for reserved work.
func (t *Ticket) GetTag() time.Duration {
	if t == nil {
		return 0
	}
	return t.priority
}

// Release ends the job. It may be called again.
func (t *Ticket) Release() {
	if t == nil {
		return
	}
	q := t.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.Index(q.jobs, t)
	if index < 0 {
		return
	}
	q.updateThroughput()
	switch {
	case t.decision != nil:
		q.waitingCount--
	case q.waitingCount > 0:
		q.throughput.ServedCost += t.cost
	}
	q.leaveShare(t, t.decision == nil)
	q.jobs = slices.Delete(q.jobs, index, index+1)
	q.startJobs()
}

// calibrationTime is the busy time over which a Throughput averages.
const calibrationTime = 10 * time.Second

// Throughput is a moving average of the cost that is served per time with a backlog. It corrects
// for the speed of the machine, for reserved work, and for a bias of the estimates.
// Its fields start at an assumption, and must not be 0.
type Throughput struct {
	ServedCost, BusyTime time.Duration
}

// AddBusyTime adds to BusyTime, and lets older measurements decay.
func (t *Throughput) AddBusyTime(elapsed time.Duration) {
	t.BusyTime += elapsed
	if t.BusyTime > 2*calibrationTime {
		t.ServedCost, t.BusyTime = max(t.ServedCost/2, time.Second), t.BusyTime/2
	}
}

// GetCores returns the cost that is served per unit of time.
func (t *Throughput) GetCores() float64 { return float64(t.ServedCost) / float64(t.BusyTime) }

// PredictDuration returns the time that serving cost takes.
func (t *Throughput) PredictDuration(cost time.Duration) time.Duration {
	return time.Duration(min(float64(cost)/t.GetCores(), float64(1000*time.Hour)))
}
