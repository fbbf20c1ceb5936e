package query

import (
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/topology"
)

// A subquery is a final operator, whose points the graph maintains, unless they would span a long time or
// have not fit in memory. Most of such a matrix is usually absent, since series come and go. Partitions then
// evaluate the subquery, shard by shard (journal/local-subqueries.md).

// maxGatheredSpan, in milliseconds, covers a panel of a day over a subquery of a day.
const maxGatheredSpan = 49 * 3600_000

// choosePlan is getPlan, with subqueries pushed down if that suits steps.
func (e *Engine) choosePlan(request Request, level compiler.Level, published topology.Published, steps matrix.Steps) (preparedPlan, error) {
	plan, err := e.getPlan(request, level)
	if err != nil || !e.canPushSubqueries(plan.Plan) {
		return plan, err
	}
	span, err := (&evaluation{engine: e, request: request, published: published}).checkSubquerySteps(plan.Root, steps)
	// A rule adds one step at a time, for which a pushed subquery would read its whole window.
	request.pushesSubqueries = span > maxGatheredSpan && !request.isBatched || e.recallLevel(request.Query).pushesSubqueries
	if err != nil || !request.pushesSubqueries {
		return plan, err
	}
	return e.getPlan(request, level)
}

func (e *Engine) canPushSubqueries(plan *compiler.Plan) bool {
	return plan.HasSubqueries && plan.Level < compiler.LevelRaw && (e.config.GetClusterVersion == nil || e.config.GetClusterVersion() >= topology.ClusterVersion4)
}

// revisePlan reports whether text should run again after plan has given err. It remembers the change for choosePlan.
func (e *Engine) revisePlan(text string, plan *compiler.Plan, err error) bool {
	revised := e.recallLevel(text)
	switch level := getRequiredLevel(err); {
	case level > plan.Level:
		revised.level = level
	case isMemoryError(err) && !plan.PushesSubqueries && !revised.pushesSubqueries && e.canPushSubqueries(plan):
		revised.pushesSubqueries = true
	default:
		return false
	}
	e.metrics.levelChanges.Inc()
	revised.expiry = e.config.Now().Add(levelLifetime)
	e.levels.Put(newTenantKey(e, text), revised, int64(len(text)))
	// A full cache may not keep the entry.
	return revised.level > plan.Level || e.recallLevel(text).pushesSubqueries
}
