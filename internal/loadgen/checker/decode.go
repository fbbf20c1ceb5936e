package checker

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// jsonPoint is a [seconds, "value"] pair.
type jsonPoint promql.FPoint

func (p *jsonPoint) UnmarshalJSON(data []byte) error {
	var seconds float64
	var text string
	err := json.Unmarshal(data, &[2]any{&seconds, &text})
	if err == nil {
		p.T = int64(math.Round(seconds * 1000))
		p.F, err = strconv.ParseFloat(text, 64)
	}
	return err
}

// ErrNotSeries marks a scalar or string result.
var ErrNotSeries = errors.New("result is not a vector or matrix")

// DecodeRows parses the body of a vector or matrix result.
func DecodeRows(body []byte) (promql.Matrix, error) {
	var envelope struct {
		Status string
		Data   struct {
			ResultType string
			Result     json.RawMessage
		}
	}
	if err := json.Unmarshal(body, &envelope); err != nil {
		return nil, err
	}
	if envelope.Status != "success" {
		return nil, fmt.Errorf("status is %q in a 2xx reply", envelope.Status)
	}
	if envelope.Data.ResultType == "scalar" || envelope.Data.ResultType == "string" {
		return nil, ErrNotSeries
	}
	var result []struct {
		Metric map[string]string
		Value  *jsonPoint
		Values []jsonPoint
	}
	if err := json.Unmarshal(envelope.Data.Result, &result); err != nil {
		return nil, err
	}
	rows := make(promql.Matrix, len(result))
	for i, row := range result {
		if row.Value != nil {
			row.Values = append(row.Values, *row.Value)
		}
		rows[i].Metric = labels.FromMap(row.Metric)
		for _, point := range row.Values {
			rows[i].Floats = append(rows[i].Floats, promql.FPoint(point))
		}
	}
	return rows, nil
}
