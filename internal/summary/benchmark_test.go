package summary

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/fanout/fanouttest"
)

// BenchmarkRead reads 241 steps of a summary of 3,600 groups that node 1 owns.
func BenchmarkRead(b *testing.B) {
	c, random := newTestCluster(b, nil), rand.New(rand.NewPCG(1, 1))
	for pane := range int64(300) {
		for group := range 3600 {
			service := group / 12
			series := labels.FromStrings("__name__", "bucket", "instance", strconv.Itoa(service), "le", strconv.Itoa(group%12),
				"service", strconv.Itoa(service), "tier", strconv.Itoa(service%6))
			c.Append(series, c.Epoch.Watermark+pane*paneWidth+1, math.Exp(random.NormFloat64()))
		}
	}
	c.closePanes(300)
	c.maintain(1, 300, fanouttest.CompileSummary(b, `sum by (le, service, tier) (bucket)`),
		fanouttest.CompileSummary(b, `quantile_over_time_by(0.99, bucket[15s], "tier")`))
	for _, test := range []struct{ name, text string }{
		{"12Groups", `sum by (le) (bucket{service="7"})`},
		{"600Groups", `sum by (le, service) (bucket{tier="1"})`},
		{"RollUp3600", `sum by (le) (bucket)`},
		{"SketchWindows", `quantile_over_time_by(0.99, bucket[10m], "tier")`},
	} {
		read := Read{Summary: fanouttest.CompileSummary(b, test.text), Steps: c.GetLastSteps(241)}
		if read.Summary.Merge == cell.Sketch {
			read.Output = cell.Output{Function: cell.OutputQuantile, Quantile: 0.99}
		}
		for node, location := range []string{"Local", "Remote"} {
			b.Run(test.name+location, func(b *testing.B) {
				require.Zero(b, c.nodes[node].readAt(c.Epoch, read).RebuiltSteps)
				b.ReportAllocs()
				for b.Loop() {
					c.nodes[node].readAt(c.Epoch, read)
				}
			})
		}
	}
}

// BenchmarkAdvance has 1,000 summaries over 24 series, so it measures the fixed
// cost per summary and epoch.
func BenchmarkAdvance(b *testing.B) {
	c := newTestCluster(b, nil)
	var summaries []compiler.Summary
	for i := range 1000 {
		summary := fanouttest.CompileSummary(b, fmt.Sprintf(`sum by (service) (rate(load[%ds]))`, 60+i%10*15))
		summary.Local += fmt.Sprintf(" * %d", i)
		summaries = append(summaries, summary)
	}
	c.maintain(1, 241, summaries...)
	for paneCount, name := range []string{"NoChange", "OnePane"} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				c.closePanes(paneCount)
			}
		})
	}
}
