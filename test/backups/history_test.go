package backups

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest/otlp/otlptest"
	"panedb/internal/localcluster"
	"panedb/internal/tenant"
	"panedb/test/harness"
)

var (
	firstHistorySeed = flag.Uint64("first-history-seed", 1, "the first seed of the random histories")
	historySeedCount = flag.Uint64("history-seeds", 2, "the number of random histories")
)

const (
	historyRules     = `groups: [{name: g, rules: [{record: total, expr: sum(load)}, {record: "host:load", expr: "sum by (instance) (max_over_time(load[3m]))"}]}]`
	historyHostCount = 5
	// historyRoundLength is the event time of one round of writes.
	historyRoundLength = 2 * minute
)

var historyTenants = []string{"anonymous", "blue"}

// operation changes a cluster. It has drawn all its random values, so that it does the same to each.
type operation func(s *site, cluster *localcluster.Cluster)

// history draws operations. Its scrapes have reached time.
type history struct {
	random *rand.Rand
	time   int64
	// resends holds the writes of the last round.
	resends []operation
}

func newWrite(tenantName, text string) operation {
	return func(s *site, cluster *localcluster.Cluster) { s.writeText(cluster, tenantName, text) }
}

// drawScrapes returns the next round of gauges, of a pair's series and of OTLP deltas. The last operation moves the watermark to its end.
func (h *history) drawScrapes() []operation {
	start, end := h.time, h.time+historyRoundLength
	h.time, h.resends = end, nil
	for _, name := range historyTenants {
		var text strings.Builder
		for time := start + minute/4; time <= end; time += minute / 4 {
			for host := range historyHostCount {
				fmt.Fprintf(&text, "load{instance=\"h%[1]d\",pod=\"p%[2]d\"} %[3]d %[4]d\nunread{instance=\"h%[1]d\"} %[3]d %[4]d\n", host, (time/minute+int64(host))/7%100, h.random.IntN(1000), time)
			}
			fmt.Fprintf(&text, "paired{instance=\"h0\",prometheus_replica=\"a\"} 1 %d\npaired{instance=\"h0\",prometheus_replica=\"b\"} 1 %d\n", time-7000, time)
		}
		h.resends = append(h.resends, newWrite(name, text.String()))
	}
	orders := otlptest.Stream{Resource: otlptest.Attributes{"service.name": "shop", "service.instance.id": "h1"}, Name: "orders", Kind: otlptest.DeltaSum}
	points := []otlptest.Point{orders.NewPoint(end-minute, float64(h.random.IntN(100))), orders.NewPoint(end, float64(h.random.IntN(100)))}
	h.resends = append(h.resends, func(s *site, cluster *localcluster.Cluster) { harness.Export(s.t, cluster.URLs()[0], points...) })
	return append(slices.Clone(h.resends), func(s *site, cluster *localcluster.Cluster) { harness.AdvanceWatermark(s.t, cluster, end) })
}

// drawLateWrite returns a new series of an input of the rules, or of a recorded name.
func (h *history) drawLateWrite() operation {
	name := []string{"load", "load", "host:load"}[h.random.IntN(3)]
	return newWrite(h.drawTenant(), fmt.Sprintf("%s{instance=\"h%d\",late=\"%d\"} 3 %d\n", name, h.random.IntN(historyHostCount), h.random.Uint32(), h.time-h.random.Int64N(3*minute)))
}

func (h *history) drawTenant() string { return historyTenants[h.random.IntN(len(historyTenants))] }

// drawChange returns a late write, an import, a deletion or an edit of a rule group.
func (h *history) drawChange() operation {
	name, host := h.drawTenant(), h.random.IntN(historyHostCount)
	switch h.random.IntN(6) {
	case 0:
		line := fmt.Sprintf(`{"metric":{"__name__":"archived","instance":"h%d"},"values":[5],"timestamps":[%d]}`, host, h.time-hour-h.random.Int64N(5*hour))
		return func(s *site, cluster *localcluster.Cluster) {
			// A pending deletion can refuse it.
			_, err := harness.Send(http.MethodPost, cluster.URLs()[0]+"/api/v1/import", line, "Authorization", "Bearer "+cluster.AdminToken, tenant.Header, name)
			require.NoError(s.t, err)
		}
	case 1, 2:
		path := formatDeletionPath(fmt.Sprintf(`%s{instance="h%d"}`, []string{"", "load", "unread", "host:load"}[h.random.IntN(4)], host))
		if h.random.IntN(2) == 0 {
			path += "&start=" + harness.FormatTime(h.time-h.random.Int64N(10*minute))
		}
		return func(s *site, cluster *localcluster.Cluster) {
			s.waitForText(func() string {
				reply, _ := harness.Send(http.MethodPost, cluster.URLs()[0]+path, "", "Authorization", "Bearer "+cluster.AdminToken, tenant.Header, name)
				return fmt.Sprint(reply.Status, reply.Body)
			}, "^204|the deletion is committed;")
		}
	case 3:
		return newRuleEdit(1 + h.random.IntN(9))
	}
	return h.drawLateWrite()
}

func newRuleEdit(factor int) operation {
	return func(s *site, cluster *localcluster.Cluster) {
		s.sendAsAdmin(cluster, http.MethodPost, rulerPath+"/team", fmt.Sprintf(`{name: g, rules: [{record: "host:load", expr: "%d * sum by (instance) (load)"}]}`, factor), "blue")
	}
}

// readSamples returns a line for each sample of selector through end, and for each rule group.
func (s *site) readSamples(cluster *localcluster.Cluster, selector string, end int64) (lines []string) {
	for _, name := range historyTenants {
		var data struct{ Result model.Matrix }
		require.NoError(s.t, json.Unmarshal([]byte(s.queryTenant(cluster, name, selector+"[1d]", end)), &data))
		for _, series := range data.Result {
			for _, sample := range series.Values {
				lines = append(lines, fmt.Sprintf("%s %s %v at %d s", name, series.Metric, sample.Value, (int64(sample.Timestamp)-s.end)/1000))
			}
		}
	}
	return append(lines, s.sendAsAdmin(cluster, http.MethodGet, rulerPath, "", "blue"))
}

// restoreWithKills kills each run of the command at the first step that no earlier run has reached.
func (s *site) restoreWithKills(target *localcluster.Cluster) (killedSteps []string) {
	const maxRepetitions = 2
	isKilled := map[string]bool{}
	for hasEnded := false; !hasEnded; {
		var mutex sync.Mutex
		counts := map[string]int{}
		hasEnded = !s.runKilled(target, false, func(name string, isDone bool) bool {
			if !isDone || !slices.Contains([]string{"claim", "begin", "write", "prepare", "lastEpoch", "install", "release", "restore", "deletion", "confirmedId", "minWatermark", "finish"}, name) {
				return false // The other requests change nothing, and the next one follows each of these.
			}
			mutex.Lock()
			defer mutex.Unlock()
			counts[name]++
			step := fmt.Sprint(name, " ", min(counts[name], maxRepetitions))
			isNew := !isKilled[step]
			isKilled[step] = true
			return isNew
		}, "restore", s3Target)
	}
	return slices.Sorted(maps.Keys(isKilled))
}

// After the restore, both clusters get the same resends and further writes, and finish their deletions.
func TestRestoredClusterFollowsItsSourceThroughRandomHistories(t *testing.T) {
	t.Parallel()
	for seed := *firstHistorySeed; seed < *firstHistorySeed+*historySeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			checkRandomHistory(newSite(t), seed)
		})
	}
}

func checkRandomHistory(s *site, seed uint64) {
	const sourcePartitionCount, allSelector = 3, `{__name__=~".+",__name__!~"panedb_rule_.*"}`
	h, rules := &history{random: rand.New(rand.NewPCG(seed, 0)), time: s.end}, []string{harness.WriteFile(s.t, "rules.yaml", historyRules)}
	before := []operation{newRuleEdit(1)}
	for range 4 + h.random.IntN(8) {
		before = append(before, h.drawScrapes()...)
		for range h.random.IntN(3) {
			before = append(before, h.drawChange())
		}
	}
	after := append(h.resends, h.drawLateWrite())
	for range 2 {
		after = append(append(after, h.drawScrapes()...), h.drawLateWrite())
	}
	runOperations := func(s *site, cluster *localcluster.Cluster, operations []operation) {
		for _, run := range operations {
			run(s, cluster)
		}
	}
	continueHistory := func(s *site, cluster *localcluster.Cluster) []string {
		runOperations(s, cluster, after)
		s.finishDeletions(cluster, h.time)
		return s.readSamples(cluster, allSelector, h.time+10*minute)
	}
	source := s.startCluster(1, map[string]any{"partitions": sourcePartitionCount, "rules": rules})
	runOperations(s, source, before)
	s.requireCommand(source, "backup", s3Target)
	expected := continueHistory(s, source)
	for name, partitionCount := range map[string]int{"by files": sourcePartitionCount, "by samples": 2} {
		s.t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := s.forSubtest(t)
			target := s.startCluster(1, map[string]any{"partitions": partitionCount, "rules": rules})
			killedSteps := s.restoreWithKills(target)
			require.Equal(t, partitionCount == sourcePartitionCount, slices.Contains(killedSteps, "install 1"), killedSteps)
			actual := continueHistory(s, target)
			require.Empty(t, slices.Concat(listMissing("missing: ", expected, actual), listMissing("extra: ", actual, expected)), "after kills at %q", killedSteps)
		})
	}
}

// listMissing returns, after prefix, the first lines of all that others lacks.
func listMissing(prefix string, all, others []string) (missing []string) {
	others = slices.Sorted(slices.Values(others))
	for _, line := range all {
		if _, isFound := slices.BinarySearch(others, line); !isFound && len(missing) < 20 {
			missing = append(missing, prefix+line+"\n")
		}
	}
	return missing
}
