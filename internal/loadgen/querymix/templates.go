package querymix

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"panedb/internal/loadgen/fleet"
)

// Templates lists query templates by class. A template is PromQL with these placeholders:
// $instance, $service, $filter (a fleet-wide matcher), $group (cluster, zone or region), $window,
// $quantile, $k, and $margin (a factor of 0.9 to 1.1 for thresholds). Kubernetes adds $cluster,
// $namespace, $node, $pod and $objective (a namespace with burn-rate rules).
type Templates map[Class][]string

// ParseTemplates reads one template per line: plain text, or a JSON object with "expr" and
// optionally "kind" ("alert" and "recording" run as alert queries). Blank lines and lines that
// start with # are skipped. A panel's class is host if it uses $instance, $node or $pod, else
// service if it uses $service or $namespace, else fleet.
func ParseTemplates(text string) (Templates, error) {
	templates := Templates{}
	for index, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		entry := struct{ Expr, Kind string }{Expr: line}
		if line[0] == '{' && strings.Contains(line, `"expr"`) {
			if err := json.Unmarshal([]byte(line), &entry); err != nil {
				return nil, fmt.Errorf("line %d: %w", index+1, err)
			}
		}
		class := Fleet
		switch {
		case entry.Kind == "alert" || entry.Kind == "recording":
			class = Alert
		case containsAny(entry.Expr, "$instance", "$node", "$pod"):
			class = Host
		case containsAny(entry.Expr, "$service", "$namespace"):
			class = Service
		}
		templates[class] = append(templates[class], entry.Expr)
	}
	if len(templates) == 0 {
		return nil, fmt.Errorf("no query found in %d bytes", len(text))
	}
	return templates, nil
}

func containsAny(text string, parts ...string) bool {
	return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(text, part) })
}

// expensiveTemplates read metrics that every fleet has. They take a matcher and a window.
var expensiveTemplates = []string{
	`histogram_quantile(0.99, sum by (le, cluster, handler) (rate(http_request_duration_seconds_bucket{%s}[%ds])))`,
	`topk(10, sum by (pod) (increase(http_requests_total{%s}[%ds])))`,
	`quantile by (mode) (0.9, rate(node_cpu_seconds_total{%s}[%ds]))`,
	`max by (cluster) (quantile_over_time(0.95, rpc_latency_seconds{%s}[%ds]))`,
	`bottomk(10, predict_linear(node_filesystem_avail_bytes{%s}[%ds], 86400))`,
}

// BuildExpensivePanel returns a fleet-wide query over an hour. No two numbers give the same
// selector, and the windows vary from 5 to 30 minutes.
func BuildExpensivePanel(seed uint64, number int) Panel {
	hash := fleet.Hash(fleet.Hash(seed, 13), uint64(number))
	text := fmt.Sprintf(expensiveTemplates[number%len(expensiveTemplates)], fmt.Sprintf(`instance!~".*%03d[.:].*|%x"`, hash%1000, hash), 300+hash>>32%1500)
	return Panel{Class: Fleet, Text: text, Step: RefreshInterval, Range: time.Hour}
}

// addNativeTemplates returns templates with a native counterpart of each panel over the classic request histogram.
func addNativeTemplates(templates Templates) Templates {
	const classic = "http_request_duration_seconds_bucket"
	toNative := strings.NewReplacer(classic, fleet.NativeHistogramMetric, "(le, ", "(", ", le)", ")", " by (le) ", "")
	extended := Templates{}
	for class, list := range templates {
		for _, template := range list {
			extended[class] = append(extended[class], template)
			if class != Alert && strings.Contains(template, "histogram_quantile(") && strings.Contains(template, classic) {
				extended[class] = append(extended[class], toNative.Replace(template))
			}
		}
	}
	return extended
}
