// Package checker verifies query answers against Prometheus's engine, run over the fleet's
// generated samples.
//
// The caller classifies each scrape as included in the answer, excluded, or uncertain. A point is
// compared strictly if no uncertain scrape of its group lies in its window, so a reported mismatch
// is a wrong answer under every possible set of uncertain scrapes. Other points are compared with
// the most likely set and only counted. To bound its cost the checker verifies a random run of
// steps, and a random subset of the groups where the query's groups are independent.
package checker

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"panedb/internal/loadgen/fleet"
)

const (
	lookback       = 5 * time.Minute
	maxPooledSteps = 8
	// samplesPerSeries converts the series budget into a sample budget.
	samplesPerSeries = 40
	// preferredShare divides the budgets for checks that can select smaller groups or fewer steps.
	preferredShare = 8
)

// ErrTooLarge marks a query whose smallest independent group exceeds the checker's budget.
var ErrTooLarge = errors.New("query exceeds the checker's budget")

// ErrNotRecorded marks a query whose every step reads recorded points before Answer.RecordedFrom.
var ErrNotRecorded = errors.New("query reads recorded series before their rules were loaded")

// Visibility says whether an answer must hold a scrape's samples.
type Visibility uint8

// The values of Visibility. The two in the middle are uncertain.
const (
	Excluded Visibility = iota
	ProbablyExcluded
	ProbablyIncluded
	Included
)

// Answer is a server's answer to a query, with the steps that it must cover.
type Answer struct {
	Text string
	// Start, End and Step are in milliseconds. Step is positive, also for an instant query.
	Start, End, Step int64
	Rows             promql.Matrix
	// IsScalar reports a scalar or string in place of Rows.
	IsScalar bool
	// RecordedFrom is the time from which every recording rule must have its points, or 0 if unknown.
	RecordedFrom int64
	// GetVisibility classifies one scrape.
	GetVisibility func(target *fleet.Target, number int64) Visibility
}

// Result is the outcome of one check. A point is one step of one row, or of an empty group.
type Result struct {
	// Mismatch describes the first wrong point. It is empty if the answer is right.
	Mismatch string
	// StrictPoints were compared strictly, and had a value on at least one side.
	StrictPoints int64
	// StrictEmptyPoints are steps of groups that rightly had no row, such as an inactive alert.
	StrictEmptyPoints int64
	// RecentMatched and RecentUndecided are points that uncertain scrapes can affect, and that do
	// or do not equal the result over the most likely set.
	RecentMatched, RecentUndecided int64
	// RecentFarOff counts those of RecentUndecided that are missing on one side, or off by over 10%.
	RecentFarOff int64
	// ReadsRecorded reports that the query selects a recorded name.
	ReadsRecorded bool
}

// Checker verifies answers. It is not safe for concurrent use.
type Checker struct {
	fleet     *fleet.Fleet
	engine    *promql.Engine
	random    *rand.Rand
	maxSeries int
	rules     map[string][]recordingRule
}

// New returns a checker that reads at most maxSeries series per check.
func New(f *fleet.Fleet, maxSeries int, seed uint64) *Checker {
	engine := promql.NewEngine(promql.EngineOpts{MaxSamples: 4 * samplesPerSeries * maxSeries, Timeout: time.Minute, LookbackDelta: lookback})
	return &Checker{f, engine, rand.New(rand.NewPCG(seed, 2)), maxSeries, map[string][]recordingRule{}}
}

// group is the set of targets that share the keys of the plan's split labels.
type group struct {
	key         string
	targets     []*fleet.Target
	seriesCount int
	// uncertain[i] is set if an uncertain scrape can affect step i of the check.
	uncertain []bool
}

// check is the state of one verification.
type check struct {
	*plan
	answer     Answer
	groups     map[string]*group
	start, end int64
	// scrapes holds, for each target of groups, its included and probably included scrapes.
	scrapes []targetScrapes
}

type targetScrapes struct {
	target  *fleet.Target
	scrapes []fleet.Scrape
}

func (k *check) countSteps() int { return int((k.end-k.start)/k.answer.Step) + 1 }

func (p *plan) getGroupKey(row labels.Labels) string {
	return string(p.appendGroupKey(nil, func(name string) string { return fleet.ToGroupKey(name, row.Get(name)) }))
}

func (p *plan) appendGroupKey(key []byte, getLabelKey func(name string) string) []byte {
	for _, name := range p.splitLabels {
		key = append(append(key, getLabelKey(name)...), 0xff)
	}
	return key
}

// countCheckableSteps counts back from the answer's last step to the first whose recorded inputs must exist.
func (k *check) countCheckableSteps() int64 {
	a := k.answer
	total := (a.End-a.Start)/a.Step + 1
	if k.recordedReach == 0 {
		return total
	}
	return total - max(0, a.RecordedFrom+k.recordedReach-a.Start+a.Step-1)/a.Step
}

// Check verifies answer. An error means that nothing was verified.
func (c *Checker) Check(ctx context.Context, answer Answer) (Result, error) {
	p, err := c.planQuery(answer.Text)
	if err != nil {
		return Result{}, err
	}
	k := &check{plan: p, answer: answer}
	if mismatch := k.checkShape(); mismatch != "" || answer.End < answer.Start {
		return Result{Mismatch: mismatch}, nil
	}
	if k.recordedReach > 0 && answer.RecordedFrom == 0 || k.countCheckableSteps() <= 0 {
		return Result{}, ErrNotRecorded
	}
	seriesCount, err := c.chooseGroups(k)
	if err != nil {
		return Result{}, err
	}
	c.chooseSteps(k, seriesCount)
	c.loadScrapes(k)
	expected, err := c.evaluate(ctx, k)
	if err != nil {
		return Result{}, err
	}
	return k.compareRows(expected), nil
}

// chooseGroups selects random groups within the budget. Up to half of them are drawn from the
// answer's rows, so that a firing alert or a top-k row is checked even in a large fleet.
func (c *Checker) chooseGroups(k *check) (seriesCount int, err error) {
	groups := c.listGroups(k.plan)
	c.random.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
	answered := map[string]bool{}
	for _, row := range k.answer.Rows {
		answered[k.getGroupKey(row.Metric)] = true
	}
	limit := min(c.maxSeries, c.maxSeries*samplesPerSeries/int(k.reach/c.fleet.Interval+1))
	k.groups = map[string]*group{}
	for pass, budget := range []int{limit / preferredShare / 2, limit / preferredShare, limit} {
		for _, g := range groups {
			eligible := pass == 0 && answered[g.key] || pass == 1 || pass == 2 && len(k.groups) == 0
			if eligible && k.groups[g.key] == nil && seriesCount+g.seriesCount <= budget {
				k.groups[g.key] = g
				seriesCount += g.seriesCount
			}
		}
	}
	if len(k.groups) == 0 && len(groups) > 0 {
		return 0, ErrTooLarge
	}
	for _, g := range groups {
		delete(answered, g.key)
	}
	for key := range answered { // No target has this key, so any row with it is wrong.
		k.groups[key] = &group{key: key}
	}
	return seriesCount, nil
}

func (c *Checker) listGroups(p *plan) []*group {
	var groups []*group
	byKey := map[string]*group{}
	var key []byte
	for i := range c.fleet.Targets {
		target := &c.fleet.Targets[i]
		for _, selector := range p.selectors {
			count := selector.CountSeries(target)
			if count == 0 {
				continue
			}
			key = p.appendGroupKey(key[:0], func(name string) string { return selector.GetGroupKey(target, name) })
			g := byKey[string(key)]
			if g == nil {
				g = &group{key: string(key)}
				groups, byKey[g.key] = append(groups, g), g
			}
			if len(g.targets) == 0 || g.targets[len(g.targets)-1] != target {
				g.targets = append(g.targets, target)
			}
			g.seriesCount += count
		}
	}
	return groups
}

// chooseSteps selects a run of steps within the sample budget. It favors recent steps, which late
// samples correct and which a short history covers.
func (c *Checker) chooseSteps(k *check, seriesCount int) {
	step := k.answer.Step
	total := k.countCheckableSteps()
	perSeries := int64(c.maxSeries * samplesPerSeries / preferredShare / max(1, seriesCount))
	count := min(total, max(1, min(perSeries, (perSeries*c.fleet.Interval-k.reach)/step)))
	if k.pooled != nil {
		count = min(count, maxPooledSteps)
	}
	skipped := c.random.Int64N(1 + c.random.Int64N(total-count+1))
	k.end = k.answer.End - (k.answer.End-k.answer.Start)%step - skipped*step
	k.start = k.end - (count-1)*step
}

func (c *Checker) loadScrapes(k *check) {
	step := k.answer.Step
	isLoaded := map[*fleet.Target]bool{} // Two selectors can assign one target to different groups.
	for _, g := range k.groups {
		g.uncertain = make([]bool, k.countSteps())
		for _, target := range g.targets {
			first, last := c.fleet.ScrapeRange(target, k.start-k.reach, k.end)
			scrapes := make([]fleet.Scrape, 0, max(0, last-first+1))
			for number := first; number <= last; number++ {
				visibility := k.answer.GetVisibility(target, number)
				if visibility == Excluded {
					continue
				}
				scrape := c.fleet.GetScrape(target, number)
				if visibility >= ProbablyIncluded {
					scrapes = append(scrapes, scrape)
				}
				if visibility != Included {
					for index := max(0, scrape.Timestamp-k.start+step-1) / step; k.start+index*step <= min(k.end, scrape.Timestamp+k.reach); index++ {
						g.uncertain[index] = true
					}
				}
			}
			if !isLoaded[target] {
				k.scrapes, isLoaded[target] = append(k.scrapes, targetScrapes{target, slices.Clip(scrapes)}), true
			}
		}
	}
}
