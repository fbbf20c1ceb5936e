package history

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"
)

// point identifies one value of an answer. Its labels are printed in sorted order.
type point struct {
	labels string
	time   int64
}

// parsedAnswer is a successful Answer.
type parsedAnswer struct {
	*Answer
	epoch, watermark int64
	steps            []int64
	hasWarning       bool
	dataHash         uint64
	// witnesses and results hold the points of the witnesses and of the expression.
	witnesses, results map[point]float64
	// visible holds the samples of the answer's epoch, in time order within each series.
	visible []visibleSample
}

// responseBody is the JSON of a successful query.
type responseBody struct {
	Data     json.RawMessage
	Coverage struct {
		Epoch, Watermark            int64
		QuantileError               float64
		Producers, LaggingProducers int
	}
	Infos, Warnings []string
}

func decodeBody(answer *Answer) (body responseBody, err error) {
	if err := json.Unmarshal([]byte(answer.Body), &body); err != nil || answer.Status != http.StatusOK {
		return body, fmt.Errorf("query status %d, expected JSON with 200, or 503: %.400s", answer.Status, answer.Body)
	}
	coverage := body.Coverage
	headerError, err := strconv.ParseFloat(answer.QuantileError, 64)
	if err != nil || headerError != coverage.QuantileError ||
		answer.Epoch != strconv.FormatInt(coverage.Epoch, 10) || answer.Watermark != strconv.FormatInt(coverage.Watermark, 10) {
		return body, fmt.Errorf("coverage %+v differs from the headers", coverage)
	}
	isApproximate := Expressions[answer.Query.Expression].Quantile != 0
	hasSteps := coverage.Watermark != 0 && len(answer.Query.listSteps(coverage.Watermark)) > 0
	if coverage.QuantileError > maxQuantileError || (coverage.QuantileError != 0 && !isApproximate) || (coverage.QuantileError == 0 && isApproximate && hasSteps) {
		return body, fmt.Errorf("coverage.quantileError is %v", coverage.QuantileError)
	}
	needsNotice := coverage.QuantileError != 0 || 100*coverage.LaggingProducers > coverage.Producers
	if needsNotice && answer.Query.Kind != Series && len(body.Infos)+len(body.Warnings) == 0 {
		return body, fmt.Errorf("coverage is %+v, but there is no info or warning", coverage)
	}
	return body, nil
}

func parseAnswer(answer *Answer) (*parsedAnswer, error) {
	body, err := decodeBody(answer)
	if err != nil {
		return nil, err
	}
	parsed := &parsedAnswer{
		Answer: answer, epoch: body.Coverage.Epoch, watermark: body.Coverage.Watermark, steps: answer.Query.listSteps(body.Coverage.Watermark),
		witnesses: map[point]float64{}, results: map[point]float64{}, hasWarning: len(body.Warnings) > 0, dataHash: xxh3.Hash(body.Data),
	}
	if answer.Query.Kind == Series {
		return parsed, parsed.addSeries(body.Data)
	}
	return parsed, parsed.addPoints(body.Data)
}

// addSeries stores each listed series in results, as a point at time 0.
func (a *parsedAnswer) addSeries(data json.RawMessage) error {
	var list []model.Metric
	err := json.Unmarshal(data, &list)
	for _, series := range list {
		a.results[point{labels: series.String()}] = 1
	}
	if len(a.results) != len(list) {
		return fmt.Errorf("%d series are listed, of which %d are distinct", len(list), len(a.results))
	}
	return err
}

func (a *parsedAnswer) addPoints(data json.RawMessage) error {
	var decoded struct {
		Result []struct {
			Metric labels.Labels
			Value  *model.SamplePair
			Values []model.SamplePair
		}
	}
	if err := json.Unmarshal(data, &decoded); err != nil {
		return err
	}
	// The rows of an instant topk are in order of rank.
	isRanked := a.Query.Start == 0 && Expressions[a.Query.Expression].TopCount != 0
	for index, row := range decoded.Result {
		if !isRanked && index > 0 && labels.Compare(decoded.Result[index-1].Metric, row.Metric) >= 0 {
			return fmt.Errorf("row %s follows %s", row.Metric, decoded.Result[index-1].Metric)
		}
		points, metric := a.witnesses, toMetric(row.Metric)
		if a.Query.Kind == Bare || metric[partLabel] == expressionPart {
			points = a.results
			delete(metric, partLabel)
		}
		if row.Value != nil {
			row.Values = append(row.Values, *row.Value)
		}
		printed := metric.String()
		for _, pair := range row.Values {
			key := point{printed, int64(pair.Timestamp)}
			_, isRepeated := points[key]
			if _, isStep := slices.BinarySearch(a.steps, key.time); isRepeated || !isStep {
				return fmt.Errorf("point %v is repeated, off the steps or past the watermark", key)
			}
			points[key] = float64(pair.Value)
		}
	}
	return nil
}

func toMetric(set labels.Labels) model.Metric {
	metric := model.Metric{}
	set.Range(func(label labels.Label) { metric[model.LabelName(label.Name)] = model.LabelValue(label.Value) })
	return metric
}
