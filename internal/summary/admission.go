package summary

import (
	"cmp"

	"panedb/internal/errid"
	"panedb/internal/operator"
)

// class is the admission class of a fan-out. The values are on the wire.
//
// The size of a result is unknown until it is computed. So a read starts in a
// class with a small memory allowance and many slots, and repeats in the next
// class if it outgrows the allowance. Each class has its own slots, so a cheap
// read never queues behind an expensive one.
type class uint8

const (
	// classPinned reads a few values of the partition label.
	classPinned class = iota
	// classCheap reads all partitions, but few series.
	classCheap
	classStandard
	// classExpensive is for a rebuild that occupies every node for a long time; see expensiveGate.
	classExpensive
	// classRecurring is for rules, which must not queue behind dashboards.
	classRecurring
	// classLarge runs one read at a time, with the query's whole memory limit.
	classLarge
	classWarmUp
	// classProbe is for the short calls at the priority of warm-ups, which must not queue
	// behind the long ones: measurements of sizes, small warm-ups and catch-ups.
	classProbe
	// classAdvance is never queued: each owner runs one round at a time.
	classAdvance
	classCount
)

var (
	// slotCounts bounds the concurrent fan-outs of a class on the node that
	// gathers them, and separately the concurrent requests on a node that serves them.
	slotCounts = [classCount]int64{
		classPinned: 64, classCheap: 16, classStandard: 16, classExpensive: 8, classRecurring: 16, classLarge: 1, classWarmUp: 2, classProbe: 6, classAdvance: 1 << 20,
	}
	// allowanceDivisors gives a table's allowance as a fraction of Config.RebuildMemory.
	allowanceDivisors = [classCount]int64{
		classPinned: 1024, classCheap: 1024, classStandard: 64, classExpensive: 64, classRecurring: 64, classLarge: 4, classWarmUp: 16, classProbe: 32, classAdvance: 32,
	}
	priorities = [classCount]operator.Priority{
		classPinned: operator.PriorityQuery, classCheap: operator.PriorityQuery,
		classStandard: operator.PriorityQuery, classExpensive: operator.PriorityRebuild,
		classRecurring: operator.PriorityAdvance, classLarge: operator.PriorityRebuild,
		classWarmUp: operator.PriorityWarmUp, classProbe: operator.PriorityWarmUp, classAdvance: operator.PriorityAdvance,
	}
)

// getLargerClass returns the class for a read that has outgrown c.
func (c class) getLargerClass() class {
	if c < classStandard {
		return classStandard
	}
	return classLarge
}

// getAllowance returns the size limit of one table in a class. A table and the
// matrix made from it coexist, so a table may use half of a query's maxBytes.
func (s *Service) getAllowance(class class, maxBytes int64) int64 {
	return min(s.config.RebuildMemory/allowanceDivisors[class], cmp.Or(maxBytes, s.config.RebuildMemory)/2)
}

// shouldEscalate reports whether a read that failed with err may succeed in the next class.
func (s *Service) shouldEscalate(class class, maxBytes int64, err error) bool {
	return isOverLimit(err) && class < classLarge && s.getAllowance(class, maxBytes) < s.getAllowance(classLarge, maxBytes)
}

func isOverLimit(err error) bool {
	_, kind := errid.From(err)
	return kind == errid.Limit
}

// errOverAllowance reports a result over its allowance. explainLimit completes it.
var errOverAllowance = ErrMemoryLimit.Errorf("the result exceeds its memory allowance")

// explainLimit replaces a limit error by one that names the limit and its flag.
func (s *Service) explainLimit(err error, subject string, maxBytes int64) error {
	if !isOverLimit(err) {
		return err
	}
	flag, limit := "--query-max-memory", maxBytes
	if maxBytes == 0 || s.getAllowance(classLarge, 0) < maxBytes/2 {
		flag, limit = "--rebuild-memory", s.config.RebuildMemory
	}
	return ErrMemoryLimit.Errorf("%s needs more memory than %s=%d allows one read; select fewer series, "+
		"aggregate them, or use a shorter range or a longer step", subject, flag, limit)
}
