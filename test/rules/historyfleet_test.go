package rules_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"panedb/internal/syncutil"
	"panedb/test/harness"
)

const (
	// scrapeInterval is also the interval of the rules, in milliseconds.
	scrapeInterval = 5000
	// The values are 0 in the first warmUpSteps, which precede the present, and after the random steps.
	warmUpSteps = 12
	// maxPauseSteps keeps a host that falls behind well within the 90 s for which it is awaited.
	maxPauseSteps = 8
	deadHostName  = "dead"
)

type hostSample struct {
	labels labels.Labels
	value  float64
}

// historyHost is a producer whose scrapes are sent in order. It has one pod at a time.
type historyHost struct {
	name    string
	scrapes [][]hostSample
	// lagSteps holds how late each scrape is sent, and acceptedAt when it was acknowledged, in Unix milliseconds.
	lagSteps   []int64
	acceptedAt []atomic.Int64
}

func newHistoryHost(random *rand.Rand, name, job string, randomSteps, stepCount int64, canLag bool) *historyHost {
	host := &historyHost{name: name, acceptedAt: make([]atomic.Int64, stepCount)}
	newPod := func(number int) labels.Labels {
		return labels.FromStrings("__name__", "pod_errors", "instance", name, "job", job, "pod", fmt.Sprint(name, "-", number))
	}
	var load, errorCount, podNumber int
	var lag, nextLagChange int64
	for step := range stepCount {
		var scrape []hostSample
		if isRandom := step >= warmUpSteps && step < warmUpSteps+randomSteps; !isRandom {
			load, errorCount, lag = 0, 0, 0
		} else {
			load, errorCount = []int{load, random.IntN(10)}[random.IntN(3)/2], []int{errorCount, random.IntN(10)}[random.IntN(3)/2]
			if random.IntN(5) == 0 {
				scrape, podNumber = append(scrape, hostSample{newPod(podNumber), math.Float64frombits(value.StaleNaN)}), podNumber+1
			}
			if canLag && step >= nextLagChange && random.IntN(4) == 0 {
				lag, nextLagChange = []int64{0, min(lag+1+random.Int64N(maxPauseSteps), 3*maxPauseSteps)}[min(1, random.IntN(4))], step+2
			}
		}
		scrape = append(scrape, hostSample{newPod(podNumber), float64(errorCount)}, hostSample{labels.FromStrings("__name__", "load", "instance", name, "job", job), float64(load)})
		host.scrapes, host.lagSteps = append(host.scrapes, scrape), append(host.lagSteps, lag)
	}
	return host
}

// sendScrapes retries on all nodes, and returns at the first refusal or when ctx ends.
func (h *historyHost) sendScrapes(ctx context.Context, nodeURLs []string, start int64) error {
	attemptCount := 0
	for step, scrape := range h.scrapes {
		timestamp := start + int64(step)*scrapeInterval
		var request prompb.WriteRequest
		for _, sample := range scrape {
			request.Timeseries = append(request.Timeseries, prompb.TimeSeries{Labels: prompb.FromLabels(sample.labels, nil), Samples: []prompb.Sample{{Timestamp: timestamp, Value: sample.value}}})
		}
		encoded, _ := request.Marshal() // It has no failure case.
		for delay := time.Until(time.UnixMilli(timestamp + h.lagSteps[step]*scrapeInterval)); h.acceptedAt[step].Load() == 0; delay = 300 * time.Millisecond {
			if !syncutil.Sleep(ctx, max(delay, time.Millisecond)) {
				return nil
			}
			attemptCount++
			address := nodeURLs[attemptCount%len(nodeURLs)] + "/api/v1/write"
			reply, err := harness.Send(http.MethodPost, address, string(snappy.Encode(nil, encoded)), "Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
			if err == nil && reply.Status == http.StatusNoContent {
				h.acceptedAt[step].Store(time.Now().UnixMilli())
			} else if err == nil && reply.Status < http.StatusInternalServerError {
				return fmt.Errorf("scrape %d of host %s got %d: %s", step, h.name, reply.Status, reply.Body)
			}
		}
	}
	return nil
}
