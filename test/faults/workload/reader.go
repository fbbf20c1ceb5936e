package workload

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"panedb/test/faults/history"
)

const (
	// Each reader stays with one node, so that a paused node does not hold up the others' readers.
	readerCount = 6
	// queryDelay is the mean pause between the queries of a reader.
	queryDelay = 300 * time.Millisecond
	// queryTimeout is the parameter `timeout`.
	queryTimeout = "10s"
	// maxHealthyAge is the age of the watermark in a healthy cluster.
	maxHealthyAge = 30 * time.Second
	// rangeSteps covers the lateness window.
	rangeSteps = 48

	formContentType = "application/x-www-form-urlencoded"
)

// bareSteps are steps that Grafana uses, in milliseconds. Two are off the pane grid.
var bareSteps = []int64{15_000, 15_000, 15_000, 30_000, 60_000, 20_000, 10_000}

func (w *Workload) runReader(ctx context.Context, index int) {
	random := rand.New(rand.NewPCG(w.config.Seed, uint64(1+index)))
	for Sleep(ctx, time.Duration(random.Int64N(int64(2*queryDelay)))) {
		urls := w.config.GetURLs()
		if answer := w.sendQuery(ctx, urls[index%len(urls)], w.drawQuery(random)); answer.Status == http.StatusOK {
			for _, query := range drawFollowUps(answer.Query, random) {
				w.sendQuery(ctx, w.pickURL(random), query)
			}
		}
	}
}

// drawFollowUps returns the queries that follow an answer at once, on random nodes. They are the
// likeliest to see an older epoch, or the same one, whose samples the answer has just shown.
func drawFollowUps(previous history.Query, random *rand.Rand) []history.Query {
	query := history.Query{Service: previous.Service, Shard: max(previous.Shard, 0), Start: previous.Start, End: previous.End}
	switch percentile := random.IntN(100); {
	case percentile < 30:
		return []history.Query{{Service: random.IntN(history.ServiceCount)}}
	case percentile < 35:
		query.Service, query.Shard, query.HasHistograms = 0, 0, true
	case percentile < 38 && query.Start != 0:
		query.Kind = history.Series
	case percentile < 70 && previous.Expression != 0:
		query.Kind, query.Expression = history.Bare, previous.Expression
		if query.Start != 0 {
			query.Step = bareSteps[random.IntN(len(bareSteps))]
			query.Start -= query.Start % query.Step
		}
		return []history.Query{query, query}
	default:
		return nil
	}
	return []history.Query{query}
}

// drawQuery favors a few shards, so that automatic placement maintains their summaries.
func (w *Workload) drawQuery(random *rand.Rand) history.Query {
	now := time.Now().UnixMilli()
	query := history.Query{
		Expression: random.IntN(len(history.Expressions)), Service: random.IntN(history.ServiceCount), Shard: random.IntN(min(2, w.config.ShardCount)),
		End: alignToPane(now) + history.WitnessWidth,
	}
	stepCount := int64(rangeSteps)
	switch percentile := random.IntN(100); {
	case percentile < 30:
		query.Service = history.All
	case percentile < 33:
		query.Shard, stepCount = history.All, 12
	case percentile < 45:
		query.Shard = random.IntN(w.config.ShardCount)
	}
	switch percentile := random.IntN(100); {
	case percentile < 10: // Anywhere in the run.
		query.End = alignToPane(w.layout.Origin + random.Int64N(now-w.layout.Origin))
	case percentile < 17: // Off the pane grid.
		query.End += random.Int64N(history.WitnessWidth)
	}
	query.Start = query.End - stepCount*history.WitnessWidth
	switch percentile := random.IntN(100); {
	case percentile < 8:
		query.Start, query.End = 0, 0
	case percentile < 14:
		query.Start, query.End = 0, query.End-random.Int64N(stepCount)*history.WitnessWidth
	}
	if random.IntN(100) < 6 {
		query.MinWatermark = w.watermark.Load() + random.Int64N(8)/7*history.WitnessWidth
	}
	return query
}

func formatSeconds(milliseconds int64) string {
	return strconv.FormatFloat(float64(milliseconds)/1000, 'f', 3, 64)
}

func (w *Workload) fetchAnswer(ctx context.Context, nodeURL string, query history.Query) history.Answer {
	path, form := "/api/v1/query", url.Values{"query": {w.layout.FormatQuery(query)}, "timeout": {queryTimeout}}
	if query.Kind == history.Series {
		path, form = "/api/v1/series", url.Values{"match[]": form["query"], "start": {formatSeconds(query.Start)}, "end": {formatSeconds(query.End)}}
	} else if query.Start != 0 {
		path = "/api/v1/query_range"
		form.Set("start", formatSeconds(query.Start))
		form.Set("end", formatSeconds(query.End))
		form.Set("step", formatSeconds(query.GetStep()))
	} else if query.End != 0 {
		form.Set("time", formatSeconds(query.End))
	}
	if query.MinWatermark != 0 {
		form.Set("min_watermark", formatSeconds(query.MinWatermark))
	}
	answer := history.Answer{URL: nodeURL, Query: query, SentAt: w.Recorder.GetTime()}
	var header http.Header
	answer.Status, header, answer.Body = w.post(ctx, nodeURL+path, formContentType, strings.NewReader(form.Encode()))
	answer.Watermark, answer.Epoch = header.Get("X-Panedb-Watermark"), header.Get("X-Panedb-Epoch")
	answer.QuantileError = header.Get("X-Panedb-Quantile-Error")
	return answer
}

// sendQuery records the answer too.
func (w *Workload) sendQuery(ctx context.Context, nodeURL string, query history.Query) history.Answer {
	answer := w.fetchAnswer(ctx, nodeURL, query)
	w.Recorder.Record(history.Event{Answer: &answer})
	if watermark, err := strconv.ParseInt(answer.Watermark, 10, 64); err == nil {
		w.watermark.Store(watermark)
	}
	if answer.Status == http.StatusOK && query.MinWatermark != 0 && query.Service == history.All {
		w.outages.addAcknowledgement() // Every partition has committed a new barrier.
	}
	return answer
}

// waitFreshWatermark requires that the watermark catches up with the clock.
func (w *Workload) waitFreshWatermark(ctx context.Context) {
	w.requireCondition(ctx, "the watermark is over 30 s old", func() bool { return time.Since(time.UnixMilli(w.watermark.Load())) <= maxHealthyAge })
}

// readEverything reads every series over the whole run, with a min_watermark after the last write.
// The nodes take turns by shard, and each reads shard 0. The first queries also test an expression.
// It reads through the time end. backup is that of history.Query. The result reports whether every query was answered.
func (w *Workload) readEverything(ctx context.Context, urls []string, end int64, backup int) bool {
	query := history.Query{Service: history.All, Start: w.layout.Origin, End: end + history.WitnessWidth, MinWatermark: end, Backup: backup}
	for turn := range len(urls) + w.config.ShardCount - 1 {
		query.Shard, query.Expression = max(0, turn-len(urls)+1), max(0, len(history.Expressions)-1-turn)
		if !w.requireAnswer(ctx, urls[turn%len(urls)], query) {
			return false
		}
	}
	query.Service, query.Shard, query.Expression, query.HasHistograms = 0, 0, 0, true
	return w.requireAnswer(ctx, urls[0], query)
}

// requireAnswer repeats a query until it succeeds, and reports whether it did.
func (w *Workload) requireAnswer(ctx context.Context, nodeURL string, query history.Query) bool {
	for deadline := time.Now().Add(ConvergenceTimeout); ctx.Err() == nil; Sleep(ctx, retryDelay) {
		answer := w.sendQuery(ctx, nodeURL, query)
		if answer.Status == http.StatusOK {
			return true
		}
		if time.Now().After(deadline) {
			w.Recorder.RecordFailure("%s does not answer after the faults: status %d: %.600s", answer.URL, answer.Status, answer.Body)
			break
		}
	}
	return false
}
