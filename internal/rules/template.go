package rules

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/template"

	"panedb/internal/query"
)

const (
	templateVariables = "{{$labels := .Labels}}{{$externalLabels := .ExternalLabels}}{{$externalURL := .ExternalURL}}{{$value := .Value}}"
	// outputSeparator is invalid UTF-8, so no label contains it.
	outputSeparator = "\xff"
	// templateTimeout bounds the queries of the templates that one expander runs.
	templateTimeout = 20 * time.Second
)

// volatilePattern matches the templates whose output can change while the labels do not.
// A bare "." or "$" is the whole template data, which includes the value.
var volatilePattern = regexp.MustCompile(`(?is)\{\{.*(value|query|now|[.$][\s|)}])`)

func isVolatile(templates map[string]string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(templates)), volatilePattern.MatchString)
}

// quoteTemplate returns a template whose output is text.
func quoteTemplate(text string) string {
	if !strings.Contains(text, "{{") {
		return text
	}
	return "{{" + strconv.Quote(text) + "}}"
}

// expander expands Prometheus templates. It is not safe for concurrent use.
type expander struct {
	ctx            context.Context
	engine         Engine
	externalURL    externalURL
	externalLabels map[string]string
	// transientErr is the error of a query that may succeed later.
	transientErr error
	// deadline is set by the first query.
	deadline time.Time
	results  map[templateQuery]templateResult
}

type templateQuery struct {
	text string
	time int64
}

type templateResult struct {
	vector promql.Vector
	err    error
}

// expand returns, for each sample, the templates of a rule as a label set.
func (e *expander) expand(ruleName string, templates map[string]string, samples []promql.Sample, time int64) []labels.Labels {
	if len(samples) == 0 {
		return nil
	}
	var data []any
	outputs := map[string][]string{}
	for name, text := range templates {
		if !strings.Contains(text, "{{") {
			continue
		}
		for _, sample := range samples[len(data):] {
			data = append(data, template.AlertTemplateData(sample.Metric.Map(), e.externalLabels, e.externalURL.text, sample))
		}
		outputs[name] = e.expandText(ruleName, text, data, time)
	}
	if len(outputs) == 0 {
		return slices.Repeat([]labels.Labels{labels.FromMap(templates)}, len(samples))
	}
	names, sets, builder := slices.Sorted(maps.Keys(templates)), make([]labels.Labels, len(samples)), labels.NewScratchBuilder(len(templates))
	for i := range sets {
		builder.Reset()
		for _, name := range names {
			if output, found := outputs[name]; found {
				builder.Add(name, strings.ToValidUTF8(output[i], "\ufffd"))
			} else {
				builder.Add(name, templates[name])
			}
		}
		sets[i] = builder.Labels()
	}
	return sets
}

// annotate returns the annotations of alerts of a rule. time is its last step.
func (e *expander) annotate(definition *rule, alerts []alert, time int64) []labels.Labels {
	samples := make([]promql.Sample, len(alerts))
	for i := range alerts {
		samples[i] = alerts[i].getSample()
	}
	return e.expand(definition.Name, definition.Annotations, samples, time+definition.QueryOffset.Milliseconds())
}

// expandText expands text for each element of data. Prometheus's expander
// parses its text in every call, so all elements go through one call. A text
// that fails that way, such as one with its own "define", is expanded per element.
func (e *expander) expandText(ruleName, text string, data []any, time int64) []string {
	run := func(text string, data any) (string, error) {
		return template.NewTemplateExpander(e.ctx, text, "__alert_"+ruleName, data, model.Time(time), e.runQuery, e.externalURL.parsed, nil).Expand()
	}
	joined, err := run(`{{define "alert"}}`+templateVariables+text+`{{end}}{{range .}}{{template "alert" .}}`+outputSeparator+`{{end}}`, data)
	if outputs := strings.Split(joined, outputSeparator); err == nil && len(outputs) == len(data)+1 {
		return outputs[:len(data)]
	}
	outputs := make([]string, len(data))
	for i := range data {
		if outputs[i], err = run(templateVariables+text, data[i]); err != nil {
			outputs[i] = fmt.Sprintf("<error expanding template: %s>", err)
		}
	}
	return outputs
}

func (e *expander) runQuery(ctx context.Context, text string, evaluationTime time.Time) (promql.Vector, error) {
	key := templateQuery{text, evaluationTime.UnixMilli()}
	if cached, found := e.results[key]; found {
		return cached.vector, cached.err
	}
	if e.results == nil {
		e.results, e.deadline = map[templateQuery]templateResult{}, time.Now().Add(templateTimeout)
	}
	ctx, cancel := context.WithDeadline(ctx, e.deadline)
	defer cancel()
	var vector promql.Vector
	result, err := e.engine.Instant(ctx, query.Request{Query: text, Time: &key.time})
	if err == nil && result.Matrix == nil {
		err = fmt.Errorf("the result of %q is not a vector or scalar", text)
	}
	for row := 0; err == nil && row < result.Matrix.RowCount(); row++ {
		vector = append(vector, promql.Sample{Metric: result.Matrix.Labels[row], T: key.time, F: result.Matrix.Values[row], H: result.Matrix.Histogram(row, 0)})
	}
	if isTransient(err) {
		e.transientErr = err
	}
	e.results[key] = templateResult{vector, err}
	return vector, err
}
