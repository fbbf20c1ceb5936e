package summary

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/zeebo/xxh3"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/fanout"
	"panedb/internal/matrix"
	"panedb/internal/topology"
)

// descriptorCacheBytes bounds the cache of descriptors.
const descriptorCacheBytes = 64 << 20

// descriptor holds what a node has derived from the text of a summary.
type descriptor struct {
	summary     compiler.Summary
	fingerprint compiler.Fingerprint
	family      family
	metricNames []string
	// scanKey is equal for summaries that can share a scan.
	scanKey string
	// partitions is nil unless the summary pins the partition label.
	partitions []topology.PartitionID
	// A cell reads samples from minSampleAge to maxSampleAge milliseconds before its step.
	minSampleAge, maxSampleAge int64
	// matcherBits is a Bloom filter of the matchers. A source has no matcher that its readers lack.
	matcherBits uint64
	// paneForm is nil, or a sketch summary with a window of one pane from which this one
	// follows. It inserts each sample into one sketch, instead of one per window.
	paneForm *Source

	// lastReadTime is in Unix nanoseconds, and rebuildCost is that of the last rebuild.
	lastReadTime, rebuildCost atomic.Int64

	mutex sync.Mutex
	// routes holds the owner's entries, up to scannedSequence, that the summary derives from.
	routes          []route
	scannedSequence uint64
}

// family is equal for two summaries if one may be read from the tiles of the other.
type family struct {
	fingerprint compiler.Fingerprint
	scanKey     string
}

// route is a way to read a summary from the tiles of an entry.
type route struct {
	entry      *entry
	derivation compiler.Derivation
}

// getDescriptor returns the cached descriptor of a summary. The node must have joined a cluster.
func (s *Service) getDescriptor(summary compiler.Summary) *descriptor {
	fingerprint := summary.Fingerprint()
	if cached, found := s.descriptors.Get(fingerprint); found && cached.summary.Equal(summary) {
		return cached
	}
	cluster := s.config.View.Map()
	d := &descriptor{summary: summary, fingerprint: fingerprint, metricNames: summary.MetricNames(), paneForm: findPaneForm(summary)}
	pinnedValues, _ := summary.PinnedValues(cluster.PartitionLabel)
	d.partitions, d.scanKey = fanout.ListPartitions(cluster, pinnedValues), summary.Tenant.QualifyName(strings.Join(slices.Concat(d.metricNames, pinnedValues), " "))
	d.family = family{summary.Family(), d.scanKey}
	d.minSampleAge, d.maxSampleAge = getSampleAges(summary)
	for _, selector := range summary.Selectors() {
		for _, matcher := range selector.LabelMatchers {
			hash := xxh3.HashString(matcher.Value)
			d.matcherBits |= 1<<(hash%64) | 1<<(hash>>32%64)
		}
	}
	const overheadBytes = 1024
	s.descriptors.Put(fingerprint, d, int64(2*summary.MeasureTextBytes()+overheadBytes))
	return d
}

// getSampleAges bounds how far before its step, in milliseconds, a cell of summary reads samples.
func getSampleAges(summary compiler.Summary) (minAge, maxAge int64) {
	tree, err := summary.ParseLocal()
	if err != nil {
		return 0, 0 // The fanout.Evaluation reports the error.
	}
	parser.Inspect(tree, func(node parser.Node, path []parser.Node) error {
		if selector, isSelector := node.(*parser.VectorSelector); isSelector {
			width, offset := topology.LookbackDelta, selector.OriginalOffset.Milliseconds()
			if len(path) > 0 {
				if window, isWindow := path[len(path)-1].(*parser.MatrixSelector); isWindow {
					width = window.Range.Milliseconds()
				}
			}
			for _, ancestor := range path {
				if subquery, isSubquery := ancestor.(*parser.SubqueryExpr); isSubquery {
					width += (subquery.Range + subquery.OriginalOffset).Milliseconds()
				}
			}
			minAge, maxAge = min(minAge, offset), max(maxAge, width+offset)
		}
		return nil
	})
	return minAge, maxAge
}

func findPaneForm(summary compiler.Summary) *Source {
	if summary.Merge != compiler.MergeSketch {
		return nil
	}
	for _, candidate := range compiler.Candidates(summary) {
		derivation, isDerivable := compiler.Derive(summary, candidate)
		if isDerivable && derivation.Panes > 1 && len(derivation.Filter) == 0 && !derivation.Regroup {
			return &Source{candidate, derivation.PaneWidth, 0}
		}
	}
	return nil
}

// deriveFrom is compiler.Derive for a summary at a given pane width.
func (d *descriptor) deriveFrom(source Source) (compiler.Derivation, bool) {
	derivation, isDerivable := compiler.Derive(d.summary, source.Summary)
	return derivation, isDerivable && (derivation.Panes <= 1 || derivation.PaneWidth == source.PaneWidth)
}

// getReach returns the distance from a step back to the first pane that a derivation reads.
func getReach(derivation compiler.Derivation) int64 {
	return int64(max(derivation.Panes-1, 0)) * derivation.PaneWidth
}

// fitsPanes reports whether panes of paneWidth, from reach before steps to their end, are few enough to stand in for steps.
func fitsPanes(steps matrix.Steps, reach, paneWidth int64) bool {
	const maxPanesPerStep = 1 << 13 // A single step may merge a window of one day.
	paneCount := int64(cell.GetPanes(steps.Start-reach, steps.End(), paneWidth).Count)
	return paneCount <= min(compiler.MaxPaneCount, maxPanesPerStep*int64(steps.Count))
}

// getPaneForm returns the pane form if its panes are fewer than those in the windows of steps, and fit.
func (d *descriptor) getPaneForm(steps matrix.Steps) *Source {
	if d.paneForm == nil || steps.Count < 2 || !cell.IsAligned(steps, d.paneForm.PaneWidth) || steps.Interval >= d.maxSampleAge ||
		!fitsPanes(steps, d.maxSampleAge, d.paneForm.PaneWidth) {
		return nil
	}
	return d.paneForm
}

// wasReadRecently reports whether a read of the summary has ended on this node within idleTimeout.
func (d *descriptor) wasReadRecently() bool {
	return time.Now().UnixNano()-d.lastReadTime.Load() < int64(idleTimeout)
}

// chooseGrid returns the panes that suit steps, or the zero Grid if other reads are unlikely to share any.
// A single step follows the watermark, so it needs a pane wherever the watermark can be.
func chooseGrid(steps matrix.Steps) cell.Grid {
	const maxPanesPerStep = 4
	interval := steps.Interval
	if steps.Count == 1 {
		interval = topology.PaneWidth
	}
	// Grafana aligns steps to the viewer's time zone, whose offset is whole minutes.
	if grid := cell.GetGrid(steps); steps.Count > 1 && interval%1000 == 0 && grid.Phase%time.Minute.Milliseconds() == 0 {
		return grid
	}
	for paneCount := int64(1); paneCount <= maxPanesPerStep; paneCount++ {
		width := interval / paneCount
		if width*paneCount == interval && steps.Start%width == 0 && width%1000 == 0 && (paneCount == 1 || width >= topology.PaneWidth) {
			return cell.Grid{PaneWidth: width}
		}
	}
	return cell.Grid{}
}
