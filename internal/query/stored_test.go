package query_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/store"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

const (
	storedMinute, storedScrapeInterval = 60_000, 30_000
	storedHostCount                    = 4
)

var storedMetrics = []string{"load", "memory", "requests_total"}

// storedPanel is a range query that ends age milliseconds before the watermark.
type storedPanel struct {
	text                     string
	step, phase, length, age int64
}

var storedPanels = []storedPanel{
	{text: `sum(load)`, step: 15_000, length: 60 * storedMinute},
	{text: `sum(load)`, step: 15_000, length: 15 * storedMinute},
	{text: `sum(load)`, step: 15_000, length: 20 * storedMinute, age: 50 * storedMinute},
	{text: `topk(2, sum by (instance) (rate(requests_total[3m])))`, step: 30_000, length: 70 * storedMinute},
	{text: `sum(sum_over_time(load[20m] offset 4m)) / sum(memory)`, step: 15_000, length: 40 * storedMinute},
	{text: `sum_over_time(sum(memory)[15m:1m] offset 2m)`, step: storedMinute, length: 60 * storedMinute},
	{text: `sum(rate(memory[2m]))`, step: 2 * storedMinute, phase: storedMinute, length: 80 * storedMinute},
	{text: `count(count_over_time({__name__=~"load|other"}[20s]))`, step: 15_000, length: 40 * storedMinute},
	{text: `sum(sum_over_time(memory[1m] offset -3m))`, step: 15_000, length: 40 * storedMinute},
	{text: `sum_over_time(sum(load)[2m:30s] offset -3m)`, step: 30_000, length: 40 * storedMinute},
	{text: `sum_over_time(requests_total{instance="1"}[2m])`, step: 20_000, length: 50 * storedMinute},
	{text: `quantile_over_time_by(0.5, load[2m])`, step: 15_000, length: 40 * storedMinute},
	{text: `stddev(sum_over_time(memory[5m]))`, step: 5 * storedMinute, phase: 2 * storedMinute, length: 90 * storedMinute},
}

// storedHistory is a cluster with tile stores, and the node without any that gives the expected answers.
type storedHistory struct {
	*querytest.Cluster
	t      *testing.T
	random *rand.Rand
	// oldFiles has the contents of tile files that once existed, by name.
	oldFiles map[string][]byte
}

func newStoredHistory(t *testing.T, random *rand.Rand) *storedHistory {
	h := &storedHistory{querytest.NewCluster(t, querytest.Options{NodeCount: 3, PartitionCount: 3, HasTileStores: true}), t, random, map[string][]byte{}}
	h.Publish(querytest.HistoryStart)
	h.scrape(200)
	h.SetOwners(1, 2)
	return h
}

func (h *storedHistory) scrape(count int) {
	time := h.Epoch().Watermark
	for range count {
		time += storedScrapeInterval
		for _, metric := range storedMetrics {
			for host := range storedHostCount {
				h.Append(newLabels(metric, strconv.Itoa(host)), time-int64(host)*5000, float64(h.random.IntN(1000)))
			}
		}
	}
	h.Publish(time)
}

// checkPanel returns where the steps of the checked answer came from.
func (h *storedHistory) checkPanel(panel storedPanel) summary.StepSources {
	end := cell.Grid{PaneWidth: panel.step, Phase: panel.phase}.AlignDown(h.Epoch().Watermark - panel.age)
	request := query.Request{Query: panel.text, Start: end - panel.length, End: end, Step: panel.step}
	expected, err := h.Engines[2].Range(h.t.Context(), request)
	require.NoError(h.t, err)
	var actual *query.Result
	sources := summary.CountSteps(h.t.Context(), func(ctx context.Context) { actual, err = h.Engines[h.random.IntN(2)].Range(ctx, request) })
	require.NoError(h.t, err)
	requireSameData(h.t, expected, actual, fmt.Sprintf("%+v at epoch %+v", panel, h.Epoch()))
	require.Equal(h.t, expected.Infos, actual.Infos, panel.text)
	return sources
}

func (h *storedHistory) deleteSamples(metric string, minTime, maxTime int64) {
	for _, partition := range h.Stores {
		partition.DeleteSeries([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)}}, minTime, maxTime)
	}
}

// changeSamples makes one random change that is not a scrape.
func (h *storedHistory) changeSamples() {
	metric, watermark := storedMetrics[h.random.IntN(len(storedMetrics))], h.Epoch().Watermark
	series := newLabels(metric, strconv.Itoa(h.random.IntN(storedHostCount+1)))
	// Times next to a step, or to the settled time, find bounds that are off by one.
	time := watermark - 15_000*h.random.Int64N([]int64{44, 400}[h.random.IntN(2)]) + h.random.Int64N(3) - 1
	switch h.random.IntN(16) {
	case 0, 1, 2:
		h.deleteSamples(metric, time-100_000, time)
	case 3, 4, 5:
		h.AppendWithFlags(series, time, 1e6, store.BypassLateness|store.Imported)
	case 6:
		for _, partition := range h.Stores {
			partition.RetractSamples(partition.MatchSeries([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)}}), time-store.MaxRetractionSpan, time)
		}
	case 7:
		for _, partition := range h.Stores {
			partition.SetRetentionCutoff(watermark - 55*storedMinute)
		}
	case 8:
		for _, partition := range h.Stores {
			partition.LowerRetentionCutoff(math.MinInt64)
		}
		h.scrape(0)
	case 9:
		h.RecoverPartition(h.random.IntN(len(h.Stores)))
	default:
		h.AppendWithFlags(series, time, 1e3*h.random.Float64(), store.BypassLateness)
	}
}

// damageFiles truncates, corrupts and deletes some tile files, and brings back old ones of any node.
func (h *storedHistory) damageFiles(directory string) {
	files, err := os.ReadDir(directory)
	require.NoError(h.t, err)
	random := rand.New(rand.NewPCG(h.random.Uint64(), 0)) // The number of files must not change the history.
	for _, file := range files {
		path := filepath.Join(directory, file.Name())
		data, err := os.ReadFile(path)
		require.NoError(h.t, err)
		h.oldFiles[file.Name()] = slices.Clone(data)
		switch random.IntN(16) {
		case 0:
			require.NoError(h.t, os.Truncate(path, int64(1+random.IntN(len(data)))))
		case 1:
			data[random.IntN(len(data))] ^= 1
			require.NoError(h.t, os.WriteFile(path, data, 0o600))
		case 2, 3, 4, 5, 6, 7:
			delete(h.oldFiles, file.Name())
			require.NoError(h.t, os.Remove(path))
		}
	}
	for name, data := range h.oldFiles {
		if _, err := os.Stat(filepath.Join(directory, name)); err != nil {
			require.NoError(h.t, os.WriteFile(filepath.Join(directory, name), data, 0o600))
		}
	}
}

func (h *storedHistory) reopenPartitions() {
	for index := range h.Stores {
		h.ReopenPartition(index)
	}
}

func (h *storedHistory) disturbNode() {
	switch node := h.random.IntN(2); h.random.IntN(10) {
	case 0, 1:
		h.RestartNode(node, nil)
	case 2:
		h.KillNode(node)
	case 3, 4:
		h.RestartNode(node, h.damageFiles)
	case 5:
		h.SetOwners([][]int{{1}, {2}, {1, 2}}[h.random.IntN(3)]...)
	case 6:
		h.SaveTiles(node)
	case 7:
		h.reopenPartitions()
	}
}

func TestStoredTilesGiveTheBytesOfARebuild(t *testing.T) {
	forEachSeed(t, 3, func(t *testing.T, random *rand.Rand) {
		h := newStoredHistory(t, random)
		h.checkRandomHistory(h.disturbNode)
	})
}

func (h *storedHistory) checkRandomHistory(disturbNodes func()) {
	random := h.random
	h.reopenPartitions()
	diskStepCount := 0
	for range 40 {
		for range random.IntN(3) {
			h.changeSamples()
		}
		disturbNodes()
		h.scrape([]int{0, 1, 1, 2, 5, 25}[random.IntN(6)])
		for _, panel := range storedPanels {
			for range random.IntN(3) {
				diskStepCount += h.checkPanel(panel).Disk
			}
		}
	}
	require.Positive(h.t, diskStepCount)
}

func TestNoSettledStepIsScannedAgain(t *testing.T) {
	restartAll := func(h *storedHistory) {
		h.RestartNode(0, nil)
		h.RestartNode(1, nil)
	}
	for name, event := range map[string]func(*storedHistory){
		"restart": restartAll,
		"failover": func(h *storedHistory) {
			h.SaveTiles(0)
			h.SaveTiles(1)
			h.SetOwners(2)
		},
		"empty disk": func(h *storedHistory) {
			h.RestartNode(0, func(directory string) { require.NoError(h.t, os.RemoveAll(directory)) })
		},
		"deletion of another metric and of earlier times": func(h *storedHistory) {
			h.deleteSamples("other", h.Epoch().Watermark-30*storedMinute, h.Epoch().Watermark)
			h.deleteSamples("load", querytest.HistoryStart, querytest.HistoryStart+100_000)
			h.reopenPartitions()
			restartAll(h)
		},
	} {
		// One request leaves cells, and further ones an answer.
		for _, requestCount := range []int{1, 3} {
			t.Run(fmt.Sprint(name, " after ", requestCount), func(t *testing.T) {
				t.Parallel()
				h, panels := newStoredHistory(t, rand.New(rand.NewPCG(1, 1))), []storedPanel{storedPanels[0], storedPanels[3], storedPanels[6]}
				h.Append(newLabels("other", "0"), h.Epoch().Watermark+1, 1)
				for range requestCount {
					h.scrape(1)
					for _, panel := range panels {
						h.checkPanel(panel)
					}
				}
				event(h)
				h.scrape(0)
				for _, panel := range panels {
					require.LessOrEqual(t, int64(h.checkPanel(panel).Samples), store.SettledAge/panel.step+1, panel.text)
				}
			})
		}
	}
}

func TestDeletionCostsOtherMetricsNoScan(t *testing.T) {
	h := newStoredHistory(t, rand.New(rand.NewPCG(1, 1)))
	for round := range 4 {
		h.deleteSamples("memory", h.Epoch().Watermark-30*storedMinute, h.Epoch().Watermark)
		h.scrape(1)
		require.Equal(t, round == 0, h.checkPanel(storedPanels[0]).Samples > 0)
	}
}

func TestStoredAnswerShowsNoExpiredSample(t *testing.T) {
	h := newStoredHistory(t, rand.New(rand.NewPCG(1, 1)))
	for range 3 {
		h.scrape(1)
		h.checkPanel(storedPanels[0])
	}
	for _, partition := range h.Stores {
		partition.SetRetentionCutoff(h.Epoch().Watermark - 55*storedMinute)
	}
	h.RestartNode(0, nil)
	h.RestartNode(1, nil)
	h.scrape(5)
	h.checkPanel(storedPanels[0])
}

// Two ranges of one panel share their tiles, and the shorter does not see the deletion. The rounds cover every offset in a tile.
func TestStoredShorterRangeRenewsNoChangedStep(t *testing.T) {
	h, longer, shorter := newStoredHistory(t, rand.New(rand.NewPCG(1, 1))), storedPanels[0], storedPanels[1]
	h.SetOwners(1)
	for range 9 {
		for range 3 {
			h.scrape(1)
			h.checkPanel(longer)
			h.checkPanel(shorter)
		}
		h.SaveTiles(0)
		h.deleteSamples("load", h.Epoch().Watermark-21*storedMinute, h.Epoch().Watermark-20*storedMinute)
		h.scrape(1)
		h.checkPanel(shorter)
		h.RestartNode(0, nil)
	}
}

// measuringSummaries records what the queries of an engine have reserved when they begin to read.
type measuringSummaries struct {
	query.Summaries
	memory        *budget.Budget
	reservedBytes int64
}

func (s *measuringSummaries) Read(ctx context.Context, epoch topology.Epoch, reads []summary.Read, options summary.ReadOptions) []summary.Result {
	s.reservedBytes = max(s.reservedBytes, s.memory.GetIdleFreeBytes()-s.memory.GetFreeBytes(budget.ClassRead))
	return s.Summaries.Read(ctx, epoch, reads, options)
}

func TestStoredAnswerIsReservedWhileItsRequestWaits(t *testing.T) {
	h, panel := newStoredHistory(t, rand.New(rand.NewPCG(1, 1))), storedPanels[3]
	h.SetOwners(1)
	for range 3 {
		h.scrape(1)
		h.checkPanel(panel)
	}
	h.RestartNode(0, nil)
	h.scrape(0)
	measureRequest := func(text string) (reservedBytes int64, diskStepCount int) {
		config := h.NewConfig(0)
		config.Budget = budget.New(1 << 30)
		measured := &measuringSummaries{Summaries: config.Summaries, memory: config.Budget}
		config.Summaries = measured
		end := h.Epoch().Watermark / panel.step * panel.step
		sources := summary.CountSteps(t.Context(), func(ctx context.Context) {
			_, err := query.NewEngine(config).Range(ctx, query.Request{Query: text, Start: end - panel.length, End: end, Step: panel.step})
			require.NoError(t, err)
		})
		require.Equal(t, config.Budget.GetIdleFreeBytes(), config.Budget.GetFreeBytes(budget.ClassRead), "after the request")
		return measured.reservedBytes, sources.Disk
	}
	storedBytes, diskStepCount := measureRequest(panel.text)
	require.Positive(t, diskStepCount)
	computedBytes, _ := measureRequest(strings.Replace(panel.text, "topk(2", "topk(3", 1))
	require.GreaterOrEqual(t, storedBytes, computedBytes+int64(8*2*diskStepCount))
}
