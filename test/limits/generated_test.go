package limits

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/schema"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/query/querytest"
	"panedb/test/harness"
)

var (
	querySeed  = flag.Uint64("query-seed", 1, "the seed of TestGeneratedQueriesHarmNoNode")
	queryCount = flag.Int("query-count", 240, "the number of its queries under each placement")
)

// generateForm returns the path and the parameters of a query that ends at or before watermark.
func generateForm(generator querytest.Generator, watermark int64) (path string, form url.Values) {
	random := generator.Random
	generateMilliseconds := func() int64 {
		duration, _ := model.ParseDuration(generator.GenerateDuration()) // It is valid.
		return time.Duration(duration).Milliseconds()
	}
	end := watermark
	if random.IntN(4) == 0 {
		end -= generateMilliseconds()
	}
	form = url.Values{"query": {generator.GenerateQuery(random.IntN(4))}, "timeout": {"500ms"}}
	switch random.IntN(8) {
	case 0:
		form.Set("query", generator.GenerateRangeVector(2))
		fallthrough
	case 1, 2, 3:
		form.Set("time", harness.FormatTime(end))
		return "/api/v1/query", form
	}
	step, stepCount := int64(15_000), []int64{2, 5, 40, 40, 1000, 200_000}[random.IntN(6)]
	if random.IntN(2) == 0 {
		step = generateMilliseconds()
	}
	end -= end % step
	form.Set("start", harness.FormatTime(end-step*min(stepCount, 1<<52/step)))
	form.Set("end", harness.FormatTime(end))
	form.Set("step", harness.FormatTime(step))
	return "/api/v1/query_range", form
}

// formatWrites returns the writes that have arrived by now and are at most a minute old, with all times moved by shift.
func formatWrites(writes []querytest.Write, now, shift int64) (text string, remaining []querytest.Write) {
	var lines strings.Builder
	for ; len(writes) > 0 && writes[0].Arrival+shift <= now; writes = writes[1:] {
		if write := writes[0]; write.Arrival-write.Timestamp < 60_000 {
			fmt.Fprintf(&lines, "%s%s %g %d\n", write.Labels.Get(model.MetricNameLabel), write.Labels.DropReserved(schema.IsMetadataLabel), write.Value, write.Timestamp+shift)
		}
	}
	return lines.String(), writes
}

// Each query is repeated at a later watermark, so that it is placed, maintained and advanced.
func TestGeneratedQueriesHarmNoNode(t *testing.T) {
	t.Parallel()
	const memoryLimit, roundCount, clientCount, roundDuration = 256 << 20, 12, 4, 60_000
	for index, placement := range []string{"auto", "maintain-all", "rebuild-all"} {
		t.Run(placement, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, 2, map[string]any{"partitions": 4, "memory-limit": memoryLimit, "placement": placement})
			getPeakBytes := []func() uint64{watchMemory(t, cluster.Nodes[0]), watchMemory(t, cluster.Nodes[1])}
			generator := querytest.Generator{Random: rand.New(rand.NewPCG(*querySeed, uint64(index))), IsExtreme: true}
			const duration = (5 + roundCount) * roundDuration
			start := harness.GetPaneEnd() - duration
			writes := querytest.GenerateHistory(generator.Random, 5, duration)
			var addresses []string
			var answerCount atomic.Int64
			for round := range int64(roundCount + 1) {
				now := start + (5+round)*roundDuration
				var text string
				text, writes = formatWrites(writes, now, start-querytest.HistoryStart)
				harness.TryImport(t, cluster.Nodes[0].URL, text) // It refuses the conflicting samples.
				harness.Import(t, cluster.Nodes[0].URL, formatSeries("clock", 20, now))
				watermark := now - roundDuration
				require.Equal(t, map[string]float64{"{}": 1}, harness.Query(t, cluster.Nodes[1].URL, "vector(1)", watermark))

				addresses = addresses[max(len(addresses)-*queryCount/roundCount, 0):]
				for i := 0; i < *queryCount/roundCount && round < roundCount; i++ {
					path, form := generateForm(generator, watermark)
					addresses = append(addresses, cluster.Nodes[i%2].URL+path+"?"+form.Encode())
				}
				var clients sync.WaitGroup
				for client := range clientCount {
					clients.Go(func() {
						for i := client; i < len(addresses) && !t.Failed(); i += clientCount {
							description, _ := url.QueryUnescape(addresses[i])
							reply, err := harness.Send(http.MethodGet, addresses[i], "")
							assert.NoError(t, err, description)
							assert.Contains(t, []int{http.StatusOK, http.StatusUnprocessableEntity, http.StatusServiceUnavailable}, reply.Status, "%s: %.500s", description, reply.Body)
							assert.LessOrEqual(t, max(getPeakBytes[0](), getPeakBytes[1]()), uint64(memoryLimit), description)
							if reply.Status == http.StatusOK {
								answerCount.Add(1)
							}
						}
					})
				}
				clients.Wait()
				require.False(t, t.Failed())
			}
			t.Logf("%d answers; peak anonymous memory: %d and %d MiB", answerCount.Load(), getPeakBytes[0]()>>20, getPeakBytes[1]()>>20)
			require.Positive(t, answerCount.Load())
			for _, node := range cluster.Nodes {
				require.Equal(t, map[string]float64{"{}": 20}, harness.Query(t, node.URL, "count(clock)", start+duration-roundDuration))
				log, err := os.ReadFile(node.LogPath())
				require.NoError(t, err)
				for line := range strings.Lines(string(log)) {
					assert.NotRegexp(t, "panic|malformed encoding", line)
				}
			}
		})
	}
}
