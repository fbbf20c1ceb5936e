package condition

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator/inputs"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

// The selectors of a deletion say little about rows: one by job can reach every row of a sum by service. The
// epoch before it stays readable for about as long as its steps can change, and says which series it has removed.

// deletedGroupsTimeout bounds the queries of one deletion, which delay the batch of their rules.
const deletedGroupsTimeout = 5 * time.Second

// deletedGroups is the series of one selector that a deletion has selected, by their keys, at the steps of times. It is immutable.
type deletedGroups struct {
	times  inputs.TimeRange
	byKeys map[labels.Labels]deletedGroup
}

type deletedGroup struct {
	// times covers the steps that have read those series.
	times            inputs.TimeRange
	hasNegativeValue bool
}

func (g *deletedGroups) getGroup(keys labels.Labels) deletedGroup {
	if group, found := g.byKeys[keys]; found {
		return group
	}
	return deletedGroup{times: inputs.EmptyRange}
}

// deletedGroupsQuery is the zero value if the deleted series cannot be read.
type deletedGroupsQuery struct {
	deletionID uint64
	text       string
	interval   int64
}

// newDeletedGroupsQuery asks for the least deleted value of each group, or for a positive one if it has only histograms.
func (s selector) newDeletedGroupsQuery(deletion ruleeval.RecentDeletion, rule *ruleset.Rule) deletedGroupsQuery {
	if deletion.EpochWatermark == 0 || len(deletion.MatcherSets) == 0 || s.HasTime || s.MinAge < 0 || s.MaxAge >= compiler.UnboundedAge {
		return deletedGroupsQuery{}
	}
	var operands []string
	for _, matchers := range ruleset.IntersectSelectors([][]*labels.Matcher{s.Matchers}, deletion.MatcherSets) {
		window := fmt.Sprintf("%s[%dms] offset %dms", ruleset.FormatSelector(matchers), s.MaxAge-s.MinAge+1, s.MinAge)
		operands = append(operands, fmt.Sprintf("min_over_time(%s) or count_over_time(%[1]s)", window))
	}
	union, err := compiler.Parser().ParseExpr(strings.Join(operands, " or "))
	if err != nil {
		return deletedGroupsQuery{}
	}
	text := compiler.FormatExpression(&parser.AggregateExpr{Op: parser.MIN, Expr: union, Grouping: s.Keys.Names, Without: !s.Keys.IsFinite})
	return deletedGroupsQuery{deletion.ID, text, rule.StepInterval}
}

// deletedGroupsCache is safe for concurrent use. A nil result is final too.
type deletedGroupsCache struct {
	mutex   sync.Mutex
	results map[deletedGroupsQuery]*deletedGroups
}

func (c *deletedGroupsCache) removeOtherDeletions(recent []ruleeval.RecentDeletion) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.results, func(query deletedGroupsQuery, _ *deletedGroups) bool {
		return !slices.ContainsFunc(recent, func(deletion ruleeval.RecentDeletion) bool { return deletion.ID == query.deletionID })
	})
}

// readDeletedGroups tries each query once. It has no result for one that fails, as when a replica no longer has the epoch, or that has too many groups.
func (r *Reader) readDeletedGroups(ctx context.Context, published topology.Published, deletion ruleeval.RecentDeletion, queries []deletedGroupsQuery) map[deletedGroupsQuery]*deletedGroups {
	cache, results, tasks := &r.deletedGroups, map[deletedGroupsQuery]*deletedGroups{}, map[deletedGroupsQuery]*ruleeval.Task{}
	before := topology.Published{Epoch: topology.Epoch{Number: deletion.ID, Watermark: deletion.EpochWatermark}, Lateness: published.Lateness}
	cache.mutex.Lock()
	for _, query := range queries {
		var isCached bool
		if results[query], isCached = cache.results[query]; !isCached && query.text != "" {
			after := before.GetSettledTime() - topology.LookbackDelta // A reader of ALERTS keeps its steps for longer.
			steps := ruleset.ListSteps(after, before.Watermark, query.interval)
			tasks[query] = &ruleeval.Task{Text: query.text, Steps: steps, IsOneOff: true}
		}
	}
	cache.mutex.Unlock()
	if len(tasks) == 0 {
		return results
	}
	ctx, cancel := context.WithTimeout(ruleeval.WithScope(ruleeval.WithReservedCapacity(ctx), ruleeval.Scope{}), deletedGroupsTimeout)
	defer cancel()
	ruleeval.RunTasks(ctx, r.environment.Engine, before, slices.Collect(maps.Values(tasks))...)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for query, task := range tasks {
		groups := &deletedGroups{times: inputs.TimeRange{MinTime: task.Steps.Start, MaxTime: task.Steps.End()}, byKeys: map[labels.Labels]deletedGroup{}}
		task.VisitPoints(func(rows *matrix.Matrix, row int, time int64, value float64) {
			group := groups.getGroup(rows.Labels[row])
			groups.byKeys[rows.Labels[row]] = deletedGroup{group.times.Unite(inputs.TimeRange{MinTime: time, MaxTime: time}), group.hasNegativeValue || !(value >= 0)}
		})
		if task.GetError() != nil || len(groups.byKeys) > r.maxGroups {
			groups = nil
		}
		results[query], cache.results[query] = groups, groups
	}
	return results
}
