package alerting

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	texttemplate "text/template"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/template"

	"panedb/internal/budget"
	"panedb/internal/panics"
	"panedb/internal/query"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
)

const (
	templateVariables = "{{$labels := .Labels}}{{$externalLabels := .ExternalLabels}}{{$externalURL := .ExternalURL}}{{$value := .Value}}"
	// templateTimeout bounds the queries of the templates that one expander runs for one step.
	templateTimeout = 20 * time.Second
	// maxTemplateBytes bounds the output of one template for one alert. A longer one ends in truncationMark.
	maxTemplateBytes = 1 << 20
	truncationMark   = " [truncated]"
	// maxAlertBytes bounds the output of all labels, or of all annotations, of one alert in the same way.
	maxAlertBytes = 4 * maxTemplateBytes
	// maxCachedRows bounds the results of queries that one expander keeps, besides the last.
	maxCachedRows = 50_000
	// maxParsedLength bounds the text of the templates that one expander keeps. The functions of each count as functionTableLength.
	maxParsedLength, functionTableLength = 256 << 10, 256
)

var errOutputTooLong = errors.New("the output is too long")

// expander expands Prometheus templates. It is not safe for concurrent use.
type expander struct {
	ctx            context.Context
	engine         ruleeval.Engine
	externalURL    externalURL
	externalLabels map[string]string
	maxOutputBytes int
	// time is the evaluation time of the present expansion.
	time         int64
	parsed       map[templateKey]parsedTemplate
	parsedLength int
	// transientErr is the error of a query that may succeed later.
	transientErr error
	// abortErr is the first templateUsage.abortErr. The text of that template was the error.
	abortErr error
	// operationCounts holds templateUsage.countRuleOperations by the name of the rule.
	operationCounts map[string]int
	// deadline is set by the first query of a step.
	deadline time.Time
	// results holds cachedRowCount rows.
	results        map[templateQuery]templateResult
	cachedRowCount int
	// queryCallCount counts the calls of the template function query.
	queryCallCount  int
	usage           templateUsage
	annotationCache *budget.Cache[annotationKey, cachedAnnotation]
}

type templateKey struct{ ruleName, text string }

type parsedTemplate struct {
	template *texttemplate.Template
	err      error
}

type templateQuery struct {
	text string
	time int64
}

type templateResult struct {
	vector promql.Vector
	err    error
}

// startStep renews maxRuleOperations and templateTimeout, so that a step has the same result in a catch-up as by itself.
func (e *expander) startStep() {
	e.deadline = time.Time{}
	if clear(e.operationCounts); errors.Is(e.abortErr, errRuleOperations) {
		e.abortErr = nil
	}
}

// expand returns the templates of a rule as a label set, for a sample at the time of a step.
func (e *expander) expand(definition *ruleset.Rule, templates map[string]string, sample promql.Sample) labels.Labels {
	return e.expandTemplates(definition, templates, sample, e.executeTemplate)
}

// expandTemplates is expand, with a call of execute for each template that has an action.
func (e *expander) expandTemplates(definition *ruleset.Rule, templates map[string]string, sample promql.Sample, execute func(templateKey, any, *limitedOutput) error) labels.Labels {
	e.time = sample.T + definition.QueryOffset.Milliseconds()
	var data any
	builder := labels.NewScratchBuilder(len(templates))
	remainingBytes := maxAlertBytes
	for _, name := range slices.Sorted(maps.Keys(templates)) {
		text, output := templates[name], limitedOutput{maxBytes: min(e.maxOutputBytes, remainingBytes)}
		var err error
		if remainingBytes > 0 && strings.Contains(text, "{{") {
			if data == nil {
				data = template.AlertTemplateData(sample.Metric.Map(), e.externalLabels, e.externalURL.text, sample)
			}
			err = execute(templateKey{definition.Name, text}, data, &output)
		} else {
			_, err = output.Write([]byte(text))
		}
		if errors.Is(err, errOutputTooLong) {
			output.bytes = append(output.bytes, truncationMark...)
		} else if err != nil {
			message := err.Error()
			output.bytes = fmt.Appendf(nil, "<error expanding template: %s>", message[:min(len(message), output.maxBytes)])
		}
		remainingBytes = max(0, remainingBytes-len(output.bytes))
		builder.Add(name, strings.ToValidUTF8(string(output.bytes), "\ufffd"))
	}
	return builder.Labels()
}

// annotate returns the annotations of an alert at the last step that had its row, as Prometheus keeps them.
func (e *expander) annotate(definition *ruleset.Rule, current *notifier.Alert) labels.Labels {
	sample := promql.Sample{Metric: current.Source.Value(), T: current.SeenAt, F: current.Value, H: current.Histogram}
	return e.expandTemplates(definition, definition.Annotations, sample, func(key templateKey, data any, output *limitedOutput) error {
		return e.executeAnnotation(definition, current, key, data, output)
	})
}

// limitedOutput keeps the first maxBytes that are written to it, and then fails.
type limitedOutput struct {
	bytes    []byte
	maxBytes int
}

func (o *limitedOutput) Write(data []byte) (count int, err error) {
	count = min(len(data), o.maxBytes-len(o.bytes))
	if o.bytes = append(o.bytes, data[:count]...); count < len(data) {
		err = errOutputTooLong
	}
	return count, err
}

func (e *expander) executeTemplate(key templateKey, data any, output *limitedOutput) error {
	parsed, found := e.parsed[key]
	if !found {
		if e.parsed == nil {
			e.parsed, e.operationCounts = map[templateKey]parsedTemplate{}, map[string]int{}
		} else if e.parsedLength > maxParsedLength {
			clear(e.parsed)
			e.parsedLength = 0
		}
		e.parsedLength += len(key.text) + functionTableLength
		parsed.template, parsed.err = e.parseTemplate(key)
		e.parsed[key] = parsed
	}
	if parsed.err != nil {
		return fmt.Errorf("error parsing template __alert_%s: %w", key.ruleName, parsed.err)
	}
	e.usage = templateUsage{ctx: e.ctx, ruleOperationCount: e.operationCounts[key.ruleName]}
	err := panics.Catch(func() error { return parsed.template.Execute(output, data) })
	e.operationCounts[key.ruleName], e.abortErr = e.usage.countRuleOperations(), cmp.Or(e.abortErr, e.usage.abortErr)
	if err != nil {
		return fmt.Errorf("error executing template __alert_%s: %w", key.ruleName, err)
	}
	return nil
}

func (e *expander) parseTemplate(key templateKey) (*texttemplate.Template, error) {
	if err := ruleset.CheckTemplateLength(key.text); err != nil { // An earlier release may have stored it.
		return nil, err
	}
	parsed, err := texttemplate.New("__alert_" + key.ruleName).Funcs(e.buildFunctions()).Option("missingkey=zero").Parse(templateVariables + key.text)
	if err == nil {
		insertCounters(parsed)
	}
	return parsed, err
}

// buildFunctions returns Prometheus's template functions, at e.time. Its Expander does not export
// them, and cannot be used itself: it parses the text in every call, and has no bound on its output.
func (e *expander) buildFunctions() texttemplate.FuncMap {
	field := reflect.ValueOf(template.NewTemplateExpander(e.ctx, "", "", nil, 0, e.runQuery, e.externalURL.parsed, nil)).Elem().FieldByName("funcMap")
	functions := *(*texttemplate.FuncMap)(field.Addr().UnsafePointer())
	functions["now"] = func() float64 { return float64(e.time) / 1000 }
	e.usage.limitFunctions(functions)
	return functions
}

func (e *expander) runQuery(ctx context.Context, text string, _ time.Time) (promql.Vector, error) {
	e.queryCallCount++
	key := templateQuery{text, e.time}
	if cached, found := e.results[key]; found {
		e.usage.addOperations(len(cached.vector))
		return cached.vector, cached.err
	}
	if e.results == nil || e.cachedRowCount > maxCachedRows {
		e.results, e.cachedRowCount = map[templateQuery]templateResult{}, 0
	}
	if e.deadline.IsZero() {
		e.deadline = time.Now().Add(templateTimeout)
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
	if ruleeval.IsTransient(err) {
		e.transientErr = err
	}
	e.results[key], e.cachedRowCount = templateResult{vector, err}, e.cachedRowCount+len(vector)+1
	e.usage.addOperations(len(vector))
	return vector, err
}
