package work

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"panedb/internal/errid"
)

// ErrOverloaded refuses a job that could not finish in time.
var ErrOverloaded = errid.Define("query-overload", errid.Unavailable)

const (
	// maxDelay bounds the predicted wait of a job, whatever its deadline. Clients
	// seldom state their timeout, and Grafana's is 30 s.
	maxDelay = 30 * time.Second
	// maxJobCount bounds the length of the queue.
	maxJobCount = 8192
	// The throughput is a moving average over calibrationTime of saturation.
	calibrationTime = 10 * time.Second
)

// Queue admits jobs by fair queueing. In virtual time, a job begins with the earliest
// job in the queue, or after the last one of its shape. Its tag is that time plus its
// cost. It starts once fewer jobs than cores have a lower tag, so shapes alternate,
// and a cheap job starts at once beside any number of expensive ones.
//
// A nil *Queue admits everything. Its methods are safe for concurrent use.
type Queue struct {
	coreCount int

	mutex sync.Mutex
	// jobs holds the waiting and running jobs, by tag. The first coreCount run.
	jobs         []*Ticket
	waitingCount int
	// servedCost was finished during saturatedTime, in which some job was waiting.
	// Their ratio is the throughput. It corrects for the speed of the machine, for
	// reserved work, and for a bias of the estimates.
	servedCost, saturatedTime time.Duration
	updatedAt                 time.Time
	refusalCount              int64
}

// NewQueue returns a Queue for that many cores.
func NewQueue(coreCount int) *Queue {
	return &Queue{coreCount: coreCount, servedCost: time.Duration(coreCount) * time.Second, saturatedTime: time.Second}
}

// Ticket is the admission of one job. A nil *Ticket is that of reserved work.
type Ticket struct {
	queue     *Queue
	shape     uint64
	cost, tag time.Duration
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
	q.insertJob(ticket)
	select {
	case err := <-decision:
		return ticket, err
	case <-ctx.Done():
		ticket.Release()
		return nil, ctx.Err()
	}
}

func (q *Queue) insertJob(ticket *Ticket) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.updateThroughput()
	ticket.tag = q.findVirtualStart(ticket.shape) + ticket.cost
	index := sort.Search(len(q.jobs), func(index int) bool { return q.jobs[index].tag > ticket.tag })
	q.jobs = slices.Insert(q.jobs, index, ticket)
	q.waitingCount++
	q.startJobs()
	q.refuseLateJobs(ticket)
}

// refuseLateJobs removes the waiting jobs that would miss their times. Cheaper jobs
// will overtake newJob, so its delay counts twice. It requires the mutex.
func (q *Queue) refuseLateJobs(newJob *Ticket) {
	costAhead, countAhead := time.Duration(0), 0
	q.jobs = slices.DeleteFunc(q.jobs, func(job *Ticket) bool {
		delay := q.predictDuration(costAhead)
		start := q.updatedAt.Add(delay)
		if job == newJob {
			start = start.Add(delay)
		}
		isLate := start.After(job.latestStart) || start.Add(q.predictDuration(job.cost)).After(job.deadline)
		if job.decision == nil || !isLate && countAhead < maxJobCount {
			countAhead++
			costAhead += job.cost
			return false
		}
		q.refusalCount++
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
func (q *Queue) findVirtualStart(shape uint64) (start time.Duration) {
	for index, job := range slices.Backward(q.jobs) {
		if job.shape == shape {
			return job.tag
		}
		if index == len(q.jobs)-1 || job.tag-job.cost < start {
			start = job.tag - job.cost
		}
	}
	return start
}

// startJobs requires the mutex.
func (q *Queue) startJobs() {
	for _, job := range q.jobs[:min(len(q.jobs), q.coreCount)] {
		if job.decision != nil {
			q.decideJob(job, nil)
		}
	}
}

// updateThroughput requires the mutex. It must precede each change of waitingCount.
func (q *Queue) updateThroughput() {
	now := time.Now()
	if q.waitingCount > 0 {
		q.saturatedTime += now.Sub(q.updatedAt)
	}
	q.updatedAt = now
	if q.saturatedTime > 2*calibrationTime {
		q.servedCost, q.saturatedTime = q.servedCost/2, q.saturatedTime/2
	}
}

// predictDuration requires the mutex.
func (q *Queue) predictDuration(cost time.Duration) time.Duration {
	seconds := cost.Seconds() * q.saturatedTime.Seconds() / max(q.servedCost, time.Millisecond).Seconds()
	return time.Duration(min(seconds, 1e6) * float64(time.Second))
}

// GetTag orders running jobs: the one with the lowest tag should get the next core.
// It is 0 for reserved work.
func (t *Ticket) GetTag() time.Duration {
	if t == nil {
		return 0
	}
	return t.tag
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
		q.servedCost += t.cost
	}
	q.jobs = slices.Delete(q.jobs, index, index+1)
	q.startJobs()
}
