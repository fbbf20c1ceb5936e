package alerting

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

var faultSeedCount = flag.Int("fault-seeds", 8, "histories of TestFaultsChangeNoNotification")

const (
	faultRules = `groups:
- name: a
  rules:
  - {alert: High, expr: load > 1, for: 30s}
  - {alert: Busy, expr: 'rate(requests[20s]) > 0.5'}
  - {alert: Event, expr: event > 0}
  - {alert: Events, expr: 'sum(event) > 1'}
  - {alert: NoEvent, expr: 'absent(event)', for: 15s}
  - {alert: Traffic, expr: 'sum(rate(requests[30s])) < 2.5'}
  - {alert: ManyHigh, expr: 'count(ALERTS{alertname="High"}) > 1', for: 15s}`
	// Durations in milliseconds.
	simulatedRound, scrapeInterval = 1000, 5000
	epochInterval, maxSenderDelay  = 3000, 60_000
	shardCount, faultyProducer     = 2, 99
)

type scrapedSample struct {
	name      string
	timestamp int64
	value     float64
}

// senderShard is one ordered queue of a sender. A host's series are spread over its shards.
type senderShard struct {
	queue   [][]scrapedSample
	retryAt int64
}

type simulatedHost struct {
	index     int
	startedAt int64
	// scrapesPerRound is the rate at which the host sends a backlog.
	scrapesPerRound int
	requests        float64
	hasEvent        bool
	shards          [shardCount]senderShard
}

// faultSimulation connects senders, the real Tracker and Machine, and a node, on the fixture's clock.
type faultSimulation struct {
	*rulestest.Fixture
	seed    uint64
	node    *testNode
	hosts   []*simulatedHost
	tracker watermark.Tracker
	machine *watermark.Machine
	now     int64
	// The cluster is down, has a partition without a leader, or refuses writes, before these times.
	downUntil, leaderlessUntil, refusesUntil int64
	hasLostMember                            bool
	barrierCount                             uint64
	sent                                     notificationSet
	// maxDelay is the greatest age of a step that was due and not confirmed, and maxDelays that of each rule.
	maxDelay  int64
	maxDelays map[string]int64
	// The alerts of laggingInstance do not count toward those.
	laggingInstance string
	// sendOtherSamples, if not nil, runs in each round.
	sendOtherSamples func()
}

func newFaultSimulation(t *testing.T, seed uint64, hostStarts []int64) *faultSimulation {
	s := &faultSimulation{Fixture: rulestest.NewFixture(t, faultRules), seed: seed, now: startTime, sent: notificationSet{}, maxDelays: map[string]int64{}}
	for index, startedAt := range hostStarts {
		s.hosts = append(s.hosts, &simulatedHost{index: index, startedAt: startedAt, scrapesPerRound: []int{1, 100}[(int(seed)+index)%2]})
	}
	s.startCluster(watermark.State{})
	return s
}

func (s *faultSimulation) startCluster(state watermark.State) {
	s.node = startNode(s.Fixture)
	s.machine = watermark.NewMachine(watermark.Config{PaneWidth: pane, Lateness: topology.MaxLateness}, state, s.now)
}

func (s *faultSimulation) scrapeHost(host *simulatedHost) {
	random := rand.New(rand.NewPCG(s.seed, uint64(s.now/40_000)<<8|uint64(host.index)))
	level, hasEvent := float64(random.IntN(3)), random.IntN(5) == 0
	host.requests += min(level, 1) * scrapeInterval / 1000
	scrapes := [shardCount][]scrapedSample{{{"load", s.now, level}}, {{"requests", s.now, host.requests}}}
	if hasEvent {
		scrapes[1] = append(scrapes[1], scrapedSample{"event", s.now, 1})
	} else if host.hasEvent {
		scrapes[1] = append(scrapes[1], scrapedSample{"event", s.now, matrix.Absent})
	}
	host.hasEvent = hasEvent
	for index, scrape := range scrapes {
		host.shards[index].queue = append(host.shards[index].queue, scrape)
	}
}

func (s *faultSimulation) sendQueues(host *simulatedHost) {
	for index := range host.shards {
		shard := &host.shards[index]
		for count := 0; count < host.scrapesPerRound && len(shard.queue) > 0 && s.now >= shard.retryAt; count++ {
			write := watermark.Write{Producer: uint64(host.index), Timestamp: shard.queue[0][0].timestamp}
			for _, sample := range shard.queue[0] {
				set := labels.FromStrings("__name__", sample.name, "instance", fmt.Sprint(host.index), "job", "node")
				s.Cluster.Append(set, sample.timestamp, sample.value)
				if write.Samples++; matrix.IsAbsent(sample.value) {
					write.StaleMarkers++
				}
			}
			s.tracker.Observe(s.now, []watermark.Write{write})
			shard.queue = shard.queue[1:]
		}
	}
}

func (s *faultSimulation) runUntil(end int64) {
	for ; s.now < end; s.now += simulatedRound {
		s.Clock.Store(s.now)
		if s.now == s.downUntil {
			s.startCluster(s.machine.State())
		}
		for _, host := range s.hosts {
			if s.now >= host.startedAt && (s.now+int64(host.index)*simulatedRound)%scrapeInterval == 0 {
				s.scrapeHost(host)
			}
			s.sendQueues(host)
		}
		if s.now >= s.downUntil {
			if s.sendOtherSamples != nil {
				s.sendOtherSamples()
			}
			s.runRound()
		}
	}
}

func (s *faultSimulation) runRound() {
	request := s.machine.NewRequest(s.now, s.now)
	state := s.machine.Observe(watermark.Observation{
		Now: s.now, Clock: s.now, Progress: s.tracker.Progress(request, s.now), Serving: s.now >= s.leaderlessUntil,
		HasLostMember: s.hasLostMember, Refusals: watermark.Refusals{IsRecent: s.now < s.refusesUntil},
	})
	s.hasLostMember = false
	if state.Watermark == 0 || s.now < s.leaderlessUntil || state.Watermark == s.Epoch().Watermark && s.now%epochInterval != 0 {
		return
	}
	request.Watermark, s.barrierCount = state.Watermark, s.barrierCount+1
	s.tracker.ApplyBarrier(s.barrierCount, request)
	s.publishFault()
	s.node.Advance(state.Watermark)
	for _, alert := range s.node.dispatch() {
		s.sent.add(alert, alert.EndsAt.UnixMilli() <= s.now)
	}
	for _, rule := range *s.node.alertRules.Load() {
		confirmedThrough := rule.evaluatedAt
		for _, alert := range rule.timeline.ListAlerts() {
			if !alert.HasEnded() && alert.Labels.Source.Value().Get("instance") != s.laggingInstance {
				confirmedThrough = min(confirmedThrough, max(alert.ConfirmedThrough, rule.progress.AwaitedAfter))
			}
		}
		if steps := ruleset.ListSteps(confirmedThrough, state.Watermark, pane); steps.Count > 0 {
			s.maxDelay, s.maxDelays[rule.rule.Name] = max(s.maxDelay, s.now-steps.Start), max(s.maxDelays[rule.rule.Name], s.now-steps.Start)
		}
	}
}

func (s *faultSimulation) publishFault() {
	fault, isOpen := s.machine.GetFault(s.now)
	if !isOpen {
		s.Fault = topology.Fault{}
	} else {
		s.Fault.Watermark, s.Fault.End = cmp.Or(s.Fault.Watermark, fault.Watermark), s.now-fault.Age
		s.Fault.AddOutage(topology.Outage{Start: max(s.Epoch().Watermark, s.Fault.ServedAt), End: s.now - fault.OutageAge})
		if s.Fault.ServedAt = s.now; fault.HasRefusal {
			s.Fault.RefusedAt = s.now - fault.RefusalAge
		}
	}
}

// delayShards makes each shard that isAffected retry at the result of getRetryTime.
func (s *faultSimulation) delayShards(isAffected func() bool, getRetryTime func() int64) {
	for _, host := range s.hosts {
		for index := range host.shards {
			if isAffected() {
				host.shards[index].retryAt = max(host.shards[index].retryAt, getRetryTime())
			}
		}
	}
}

type faultKind int

const (
	faultOutage faultKind = iota
	faultPausedNode
	faultOverload
	faultLeaderless
	faultKindCount
)

// runFault returns when the fault ends. Senders back off for up to its duration, and time out after maxSenderDelay.
func (s *faultSimulation) runFault(kind faultKind, duration int64, random *rand.Rand) {
	start, end := s.now, s.now+duration
	isAffected := func() bool { return random.IntN(3) == 0 }
	getRetryTime := func() int64 { return end + random.Int64N(min(duration, maxSenderDelay)) }
	switch kind {
	case faultOutage:
		s.downUntil, isAffected = end, func() bool { return true }
	case faultPausedNode:
		s.hasLostMember, s.Cluster.Map.Nodes[2] = true, topology.Node{ID: 2}
		defer delete(s.Cluster.Map.Nodes, 2)
		getRetryTime = func() int64 { return min(end, start+maxSenderDelay) }
	case faultLeaderless:
		s.leaderlessUntil = end
	default:
		s.refusesUntil = end
	}
	s.delayShards(isAffected, getRetryTime)
	s.runUntil(end)
}

// TestFaultsChangeNoNotification has hosts and series that first appear during faults, and shards that are delayed alone.
// Only a long outage makes an aggregate wait for series that it has never had, so other faults are compared without those.
func TestFaultsChangeNoNotification(t *testing.T) {
	seeds := []uint64{1084, 1223, 2111, 2591} // Each has shown a bug.
	for seed := range uint64(*faultSeedCount) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			sampleSubtest(t)
			hostStarts := []int64{0, 0, 0, 0, firstFault + 15_000, firstFault + faultPeriod + 15_000}
			switch {
			case seed >= uint64(*faultSeedCount) || seed%3 == 2:
				compareFaultHistory(t, seed, hostStarts, false, "Events|NoEvent|Traffic|ManyHigh")
			case seed%3 == 1:
				compareFaultHistory(t, seed, make([]int64, len(hostStarts)), false, "Events|NoEvent")
			default:
				compareFaultHistory(t, seed, hostStarts, true, "None")
			}
		})
	}
}

const faultCount, faultPeriod, firstFault = 2, 240_000, startTime + 60_000

// compareFaultHistory compares a history with and without faults, except for the alerts whose names match ignoredNames.
func compareFaultHistory(t *testing.T, seed uint64, hostStarts []int64, isLongOutage bool, ignoredNames string) {
	const end = firstFault + faultCount*faultPeriod + 120_000
	random := rand.New(rand.NewPCG(seed, 1))
	expected, actual := newFaultSimulation(t, seed, hostStarts), newFaultSimulation(t, seed, hostStarts)
	expected.runUntil(end)
	for index := range int64(faultCount) {
		kind := (faultKind(seed) + faultKind(index)) % faultKindCount
		maxSeconds := map[faultKind]int64{faultOutage: 120, faultPausedNode: 120, faultOverload: 40, faultLeaderless: 120}[kind]
		actual.runUntil(firstFault + index*faultPeriod + 1000*random.Int64N(15))
		if isLongOutage {
			actual.runFault([]faultKind{faultOutage, faultLeaderless}[index], 1000*(35+random.Int64N(85)), random)
		} else {
			actual.runFault(kind, 1000*(3+random.Int64N(maxSeconds-3)), random)
		}
	}
	actual.runUntil(end)
	require.Greater(t, len(expected.sent), 30)
	listCompared := func(s *faultSimulation) []string {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(s.sent)), regexp.MustCompile(ignoredNames).MatchString)
	}
	require.Equal(t, listCompared(expected), listCompared(actual))
	selector := fmt.Sprintf("ALERTS{alertname!~%q}", ignoredNames)
	require.Equal(t, expected.node.QueryRange(selector), actual.node.QueryRange(selector))
	require.Zero(t, expected.maxDelay, "no step waits without a fault")
}

func TestRepeatedFaultsKeepWaitsBounded(t *testing.T) {
	for kind := range faultKindCount {
		t.Run(fmt.Sprint("kind ", kind), func(t *testing.T) {
			t.Parallel()
			s, random := newFaultSimulation(t, 0, []int64{0, 0, 0}), rand.New(rand.NewPCG(0, 0))
			for s.now < startTime+2*topology.MaxLateness {
				s.runUntil(s.now + 45_000)
				s.runFault(kind, 5000, random)
			}
			require.LessOrEqual(t, s.maxDelays["Busy"], pane, "its inputs are current soon after each fault")
			require.LessOrEqual(t, s.maxDelay, topology.RetryTimeout+pane)
			s.runUntil(s.now + topology.RetryTimeout + 2*pane)
			s.maxDelay = 0
			s.runUntil(s.now + time.Minute.Milliseconds())
			require.Zero(t, s.maxDelay, "the rules have caught up")
		})
	}
}

func TestOnlyRefusedWritesSuspendTheTimeoutOfASilentHost(t *testing.T) {
	const silentFrom, faultEnd = startTime + 60_000, startTime + 260_000
	for kind, timeoutStart := range map[faultKind]int64{faultPausedNode: silentFrom, faultOverload: faultEnd} {
		s := newFaultSimulation(t, 0, []int64{0, 0, 0})
		s.runUntil(silentFrom)
		s.node.ReloadRules(`groups: [{name: a, rules: [{alert: Gone, expr: 'absent_over_time(load{instance="2"}[30s])'}]}]`)
		s.hosts = s.hosts[:2]
		listSent := func() []string {
			return slices.DeleteFunc(slices.Collect(maps.Keys(s.sent)), func(key string) bool { return !strings.Contains(key, "Gone") })
		}
		for len(listSent()) == 0 && s.now < faultEnd+2*topology.RetryTimeout {
			if s.now < faultEnd && s.now%8000 == 0 {
				s.hasLostMember, s.refusesUntil = kind == faultPausedNode, map[faultKind]int64{faultOverload: s.now + 1000}[kind]
			}
			s.runUntil(s.now + simulatedRound)
		}
		require.Equal(t, []string{`{alertname="Gone", instance="2"} from 90000`}, listSent())
		require.InDelta(t, timeoutStart+topology.RetryTimeout, s.now, float64(pane), "fault kind %d", kind)
	}
}

// addFaultyProducer adds a producer of one metric, which sends the scrape at each time after getDelay of it.
func (s *faultSimulation) addFaultyProducer(name string, getDelay func(scrapedAt int64) int64) {
	var unsent []int64
	s.laggingInstance = fmt.Sprint(faultyProducer)
	s.sendOtherSamples = func() {
		if s.now%scrapeInterval == 0 {
			unsent = append(unsent, s.now)
		}
		unsent = slices.DeleteFunc(unsent, func(scrapedAt int64) bool {
			isDue := scrapedAt+getDelay(scrapedAt) <= s.now
			if isDue {
				s.Cluster.Append(labels.FromStrings("__name__", name, "instance", fmt.Sprint(faultyProducer), "job", "node"), scrapedAt, 0)
				s.tracker.Observe(s.now, []watermark.Write{{Producer: faultyProducer, Timestamp: scrapedAt, Samples: 1}})
			}
			return isDue
		})
	}
}

func TestFaultyProducerExtendsNoWaitOfOtherAlerts(t *testing.T) {
	const firstFault = startTime + 60_000
	for kind, getDelay := range map[string]func(scrapedAt int64) int64{
		"late scrapes": func(scrapedAt int64) int64 { return 500_000 * max(0, 1-scrapedAt/scrapeInterval%7) },
		"slow sender":  func(scrapedAt int64) int64 { return 2 * max(0, scrapedAt-firstFault) },
	} {
		for name, ruleNames := range map[string][]string{"unread": {"High", "Busy", "Events", "NoEvent", "Traffic"}, "requests": {"High", "Busy", "Events"}} {
			t.Run(kind+", "+name, func(t *testing.T) {
				t.Parallel()
				s, random := newFaultSimulation(t, 0, slices.Repeat([]int64{0}, 12)), rand.New(rand.NewPCG(0, 0))
				s.addFaultyProducer(name, getDelay)
				for s.runUntil(firstFault); s.now < firstFault+360_000; s.runUntil(s.now + 10_000) {
					s.runFault(faultOverload, 5000, random)
				}
				for _, ruleName := range ruleNames {
					require.LessOrEqual(t, s.maxDelays[ruleName], topology.RetryTimeout+2*pane, ruleName)
				}
			})
		}
	}
}

func TestAggregateWaitsForANewSeriesInALongBacklog(t *testing.T) {
	const rules = "\n  - {alert: Events, expr: 'sum(event) > 0'}"
	fleet := newSimulatedFleet(t, rules, 12)
	fleet.RunPromptly(0, 4)
	for step := int64(5); step <= 40; step++ {
		if fleet.Fault = (topology.Fault{}); step < 20 {
			fleet.Fault = topology.Fault{Watermark: startTime + 4*pane, End: startTime + min(step, 13)*pane}
			fleet.Fault.AddOutage(topology.Outage{Start: fleet.Fault.Watermark, End: fleet.Fault.End})
		}
		lastSent := 4 + 3*max(0, step-17)/2
		if lastSent == 22 {
			fleet.Cluster.Append(labels.FromStrings("__name__", "event", "instance", "0", "job", "node"), startTime+21*pane, 1)
		}
		fleet.RunStep(step, func(host int) int64 { return []int64{lastSent, step}[min(host, 1)] })
	}
	require.Equal(t, []string{`{alertname="Events"} from 315000`}, slices.Collect(maps.Keys(fleet.sent)))
}

func TestAggregateWaitsForALargeMinorityWithoutAFault(t *testing.T) {
	const lagStart, end = startTime + 60_000, startTime + 420_000
	for seed := range uint64(6) {
		expected, actual := newFaultSimulation(t, seed, make([]int64, 5)), newFaultSimulation(t, seed, make([]int64, 5))
		expected.runUntil(end)
		actual.laggingInstance = "0"
		for start := lagStart; start < end-120_000; start += 120_000 {
			actual.runUntil(start)
			for index := range shardCount {
				actual.hosts[0].shards[index].retryAt = start + 60_000
			}
		}
		actual.runUntil(end)
		listTraffic := func(s *faultSimulation) []string {
			return slices.DeleteFunc(slices.Sorted(maps.Keys(s.sent)), func(sent string) bool { return !strings.Contains(sent, "Traffic") })
		}
		require.Equal(t, listTraffic(expected), listTraffic(actual), "seed %d", seed)
		require.Zero(t, actual.maxDelays["Busy"])
	}
}

func TestReloadChangesNoHeldStep(t *testing.T) {
	const rules = `groups: [{name: a, rules: [
		{alert: Raised, expr: load > %d}, {alert: Lowered, expr: load > %d}, {alert: Relabeled, expr: load > 1, labels: {severity: %s}}]}]`
	runReload := func(fault topology.Fault) []string {
		f := rulestest.NewFixture(t, fmt.Sprintf(rules, 1, 9, "warning"))
		node, sent := startNode(f), notificationSet{}
		for step, value := range []float64{0, 0, 5, 5, 0, 5, 5, 0, 0, 0, 0, 0, 0, 0} {
			if f.Fault = (topology.Fault{}); step > 0 && step < 10 {
				f.Fault = fault
			}
			now := startTime + int64(step)*pane
			f.Write("load", "a", now, value)
			node.Advance(now)
			if step == 4 {
				node.ReloadRules(fmt.Sprintf(rules, 9, 1, "critical"))
			}
			for _, alert := range node.dispatch() {
				sent.add(alert, alert.EndsAt.UnixMilli() <= now)
			}
		}
		return slices.Sorted(maps.Keys(sent))
	}
	expected := runReload(topology.Fault{})
	require.Len(t, expected, 8)
	require.Equal(t, expected, runReload(topology.Fault{Watermark: startTime, End: startTime + 3*pane, Outages: [topology.MaxOutages]topology.Outage{{Start: startTime, End: startTime + 3*pane}}}))
}
