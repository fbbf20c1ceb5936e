package placement

import (
	"cmp"
	"math"
	"slices"

	"panedb/internal/compiler"
	"panedb/internal/summary"
)

// The formulas cannot know how often a metric's values change, how fast its series churn, or how
// many of its samples are late. A calibration learns that from the summaries that the node holds.
// All candidates for a read have one metric, and so the same correction: none gains by being unmeasured.

// quantity is a part of the price of a summary.
type quantity int

const (
	// paneSeconds is the cost of closing one pane.
	paneSeconds quantity = iota
	correctionCores
	groupBytes
	cellBytes
	quantityCount
)

// quantities holds the values of the formulas, or measured values, which are 0 where they are unknown.
type quantities [quantityCount]float64

// line maps the value of a formula to a prediction.
type line struct{ intercept, slope float64 }

// defaultLines apply until something is measured. The formula of corrections is the cost of a pane.
var defaultLines = [quantityCount]line{
	paneSeconds: {200e-6, 1}, correctionCores: {3e-6, 0.003}, groupBytes: {1400, 1.25}, cellBytes: {100, 1},
}

func (l line) apply(formula float64) float64 { return l.intercept + l.slope*formula }

// observation is one quantity of a live summary, for the groups and panes that it has.
type observation struct {
	status            *summary.Status
	formula, measured float64
}

// fitLine returns the line with the least squared logarithmic errors, by Gauss-Newton
// steps on the logarithms of its parameters. prior decides what observations leave open.
func fitLine(observations []observation, prior line) line {
	const priorWeight, stepCount = 0.1, 6
	fitted := prior
	for range stepCount {
		// These are the normal equations for the steps of the intercept (a) and the slope (b).
		aa, ab, bb := priorWeight, 0.0, priorWeight
		errorA, errorB := priorWeight*math.Log(prior.intercept/fitted.intercept), priorWeight*math.Log(prior.slope/fitted.slope)
		for _, o := range observations {
			predicted := fitted.apply(o.formula)
			a, logError := fitted.intercept/predicted, math.Log(o.measured/predicted)
			b := 1 - a
			aa, ab, bb, errorA, errorB = aa+a*a, ab+a*b, bb+b*b, errorA+a*logError, errorB+b*logError
		}
		getFactor := func(numerator float64) float64 { return math.Exp(min(max(numerator/(aa*bb-ab*ab), -1), 1)) }
		fitted = line{fitted.intercept * getFactor(errorA*bb-errorB*ab), fitted.slope * getFactor(errorB*aa-errorA*ab)}
	}
	return fitted
}

type calibrationKey struct {
	quantity
	scanKey string
	merge   compiler.Merge
}

func getCalibrationKey(p *profile, q quantity) calibrationKey {
	if q == cellBytes {
		return calibrationKey{q, p.scanKey, p.summary.Merge}
	}
	return calibrationKey{quantity: q, scanKey: p.scanKey}
}

type calibration struct {
	observations map[calibrationKey][]observation
	lines        map[calibrationKey]line
	// liveSeries has, by scan key, the total series of the summaries that advance.
	liveSeries map[string]float64
}

func (c *calibration) getLine(p *profile, q quantity) line {
	return cmp.Or(c.lines[getCalibrationKey(p, q)], defaultLines[q])
}

func hasTiles(status *summary.Status) bool {
	return status != nil && status.Bytes > 0 && status.HeldPanes > 0
}

// calibrate sets p.calibration.
func (p *problem) calibrate(statuses []summary.Status) {
	p.calibration = calibration{map[calibrationKey][]observation{}, map[calibrationKey]line{}, map[string]float64{}}
	profiles := make([]*profile, len(statuses))
	for i := range statuses {
		if hasTiles(&statuses[i]) && statuses[i].State != summary.StateCached {
			profiles[i] = p.getProfile(statuses[i].Placement.Summary)
			p.liveSeries[profiles[i].scanKey] += p.getSize(profiles[i]).seriesCount
		}
	}
	for i, live := range profiles {
		if live == nil || p.getSize(live).metricSeries == 0 {
			continue
		}
		status := &statuses[i]
		_, measuredSize := p.getSizes(live, status.Placement.GetGrid())
		formulas, measured := p.applyFormulas(live, measuredSize, grid{paneWidth: status.Placement.PaneWidth, paneCount: status.HeldPanes}), measureQuantities(status)
		for q := range quantityCount {
			if key := getCalibrationKey(live, q); measured[q] > 0 {
				p.observations[key] = append(p.observations[key], observation{status, formulas[q], measured[q]})
			}
		}
	}
	for key, observations := range p.observations {
		p.lines[key] = fitLine(observations, defaultLines[key.quantity])
	}
}

func applySizeFormulas(target *profile, s size, paneCount int) quantities {
	bytes := target.getShape(s).EstimateHistory(paneCount)
	return quantities{groupBytes: float64(bytes.Groups), cellBytes: float64(bytes.Cells)}
}

// applyFormulas includes the summary's share of the scan of its metrics, which the counted work divides by series.
func (p *problem) applyFormulas(target *profile, s size, g grid) quantities {
	formulas := applySizeFormulas(target, s, g.paneCount)
	ownCost, scanCost := p.estimatePane(target, s, g.paneWidth)
	formulas[paneSeconds] = ownCost + scanCost*s.seriesCount/max(p.liveSeries[target.scanKey], s.metricSeries, 1)
	formulas[correctionCores] = formulas[paneSeconds]
	return formulas
}

// predictPrice returns the price of c with its share of common work. The calibration
// leaves out the measurements of c itself, so that they test the prediction.
func (p *problem) predictPrice(c *candidate) Price {
	predicted := p.applyFormulas(c.profile, c.size, c.grid)
	for q := range quantityCount {
		others := slices.DeleteFunc(slices.Clone(p.observations[getCalibrationKey(c.profile, q)]), func(o observation) bool { return o.status == c.status })
		predicted[q] = fitLine(others, defaultLines[q]).apply(predicted[q])
	}
	price := predicted.getPrice(c.paneWidth)
	price.WarmUpCPU = c.WarmUpCPU
	return price
}

// measurePrice returns the counted price of a candidate with tiles. It scales the bytes of their cells to the retained panes.
func (c *candidate) measurePrice() Price {
	measured := measureQuantities(c.status)
	measured[cellBytes] *= applySizeFormulas(c.profile, c.size, c.paneCount)[cellBytes] / applySizeFormulas(c.profile, c.size, c.status.HeldPanes)[cellBytes]
	price := measured.getPrice(c.paneWidth)
	price.WarmUpCPU = c.status.Costs.Fills.Seconds()
	return price
}

// byteFactorKey is equal for summaries of one metric that are probably of equal size.
type byteFactorKey struct {
	merge      compiler.Merge
	groupCount float64
	paneWidth  int64
}

// correctBytes returns the measured bytes of c, or c.Bytes corrected by the last measurement of an equal
// summary. Otherwise one that exceeded its estimate would be replaced by such a summary, or return.
func (c *candidate) correctBytes() int64 {
	if len(c.size.samples) == 0 || c.size.samples[0] == nil {
		return c.Bytes
	}
	factors, key := &c.size.samples[0].byteFactors, byteFactorKey{c.summary.Merge, c.size.groupCount, c.paneWidth}
	if hasTiles(c.status) {
		factors.Store(key, float64(c.measurePrice().Bytes)/float64(c.Bytes))
	}
	if factor, found := factors.Load(key); found {
		return int64(factor.(float64) * float64(c.Bytes))
	}
	return c.Bytes
}

// measureQuantities returns what the owner has counted for a summary.
func measureQuantities(status *summary.Status) (measured quantities) {
	measured[groupBytes], measured[cellBytes] = float64(status.Bytes-status.CellBytes), float64(status.CellBytes)
	if costs := status.Costs; costs.PaneCount > costs.FirstPaneCount {
		measured[paneSeconds] = costs.Panes.Seconds() / float64(costs.PaneCount-costs.FirstPaneCount)
		measured[correctionCores] = costs.Corrections.Seconds() * 1000 / float64(int64(costs.PaneCount)*status.Placement.PaneWidth)
	}
	return measured
}

func (q quantities) getPrice(paneWidth int64) Price {
	return Price{
		UpkeepCores: q[paneSeconds]*1000/float64(paneWidth) + q[correctionCores], CorrectionCores: q[correctionCores], Bytes: int64(q[groupBytes] + q[cellBytes]),
	}
}
