package loadgen

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"panedb/internal/loadgen/fleet"
	"panedb/internal/loadgen/querymix"
	"panedb/internal/loadgen/report"
	"panedb/internal/loadgen/shapes"
)

// TimeShapes is Run with one panel for each distinct shape of the queries in the file at path, over
// hosts that have the series which those select. The report has the timings of each shape.
func TimeShapes(ctx context.Context, config Config, path string) (*report.Report, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	if config.Scenario != "steady" || config.UseRecordings || config.Shard.Count > 1 {
		return nil, errors.New("shapes are timed without --scenario, --use-recordings and --shard")
	}
	config.Name, config.ReplacedPanels, config.VariableChanges = "shapes", 0, 0
	f, list, err := buildShapeFleet(config.Workload, path)
	if err != nil {
		return nil, err
	}
	mix, timer := &querymix.Mix{}, &shapeTimer{timings: map[querymix.Panel]*report.ShapeTiming{}}
	var timings []*report.ShapeTiming
	for _, shape := range list {
		panel := querymix.Panel{Class: querymix.Fleet, Text: shape.Text, Step: querymix.RefreshInterval, Range: time.Hour}
		if shape.IsInstant {
			panel = querymix.Panel{Class: querymix.Alert, Text: shape.Text}
		} else if shape.IsPinned {
			panel.Class = querymix.Host
		}
		mix.Dashboards = append(mix.Dashboards, querymix.Dashboard{Class: panel.Class, Panels: []querymix.Panel{panel}})
		timer.timings[panel] = &report.ShapeTiming{Example: shape.Example, Text: shape.Text, Class: string(panel.Class), QueryCount: shape.QueryCount, SeriesPerHost: len(shape.Series)}
		timings = append(timings, timer.timings[panel])
	}
	result, err := runWorkload(ctx, config, f, mix, timer)
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(timings, func(a, b *report.ShapeTiming) int {
		return cmp.Compare(b.Repeated.Quantile(0.5), a.Repeated.Quantile(0.5))
	})
	result.Shapes = timings
	return result, nil
}

func buildShapeFleet(w Workload, path string) (*fleet.Fleet, []*shapes.Shape, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	config := fleet.Config{Seed: w.Seed, Hosts: w.Hosts, SeriesPerHost: 1, Interval: w.ScrapeInterval.Milliseconds()}
	f, err := fleet.New(config) // The hosts' names do not depend on their series.
	if err != nil {
		return nil, nil, err
	}
	list, err := shapes.Parse(string(text), f)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, shape := range list {
		config.CustomSeries = append(config.CustomSeries, shape.Series...)
	}
	f, err = fleet.New(config)
	return f, list, err
}

// shapeTimer records the answers of each panel separately.
type shapeTimer struct {
	mutex   sync.Mutex
	timings map[querymix.Panel]*report.ShapeTiming
}

// timedAnswer is the outcome of one query. The response of a first-seen query has its body.
type timedAnswer struct {
	response                   queryResponse
	err                        error
	latency                    time.Duration
	isFirstSeen, isAfterWarmup bool
}

func (t *shapeTimer) addAnswer(panel querymix.Panel, answer timedAnswer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	timing := t.timings[panel]
	timing.AnswerBytes = max(timing.AnswerBytes, answer.response.size)
	if answer.err != nil {
		timing.Failure = answer.err.Error()
	}
	if answer.isFirstSeen {
		timing.First.Observe(answer.latency)
		timing.IsEmpty = bytes.Contains(answer.response.body, []byte(`"result":[]`))
	} else if answer.isAfterWarmup {
		timing.Repeated.Observe(answer.latency)
	}
}
