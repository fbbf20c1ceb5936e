package ruleset

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"go.yaml.in/yaml/v3"

	"panedb/internal/compiler"
	"panedb/internal/query"
)

// fileLayout holds the positions in a rule file, which many errors of rulefmt lack.
type fileLayout []groupLayout

type groupLayout struct {
	Name, Interval, Labels yaml.Node
	QueryOffset            yaml.Node `yaml:"query_offset"`
	Rules                  []yaml.Node
}

// readLayout refuses what rulefmt would parse too slowly, or report with
// no line. It leaves other errors to rulefmt.
func readLayout(path string, content []byte) (layout fileLayout, err error) {
	var file struct{ Groups []yaml.Node }
	if yaml.Unmarshal(content, &file) != nil {
		return nil, nil
	}
	report := func(line int, cause error) {
		if cause != nil {
			err = errors.Join(err, fmt.Errorf("%s:%d: %w", path, line, cause))
		}
	}
	lineByName := map[string]int{}
	for _, node := range slices.DeleteFunc(file.Groups, isNull) {
		var group groupLayout
		var name string
		if node.Decode(&group) != nil || !group.Name.IsZero() && group.Name.Decode(&name) != nil {
			return nil, err
		}
		if name == "" {
			report(node.Line, errors.New("the group name must not be empty"))
		} else if first := lineByName[name]; first != 0 {
			report(node.Line, fmt.Errorf("the group name %q is repeated; line %d has it too", name, first))
		}
		group.Rules, lineByName[name] = slices.DeleteFunc(group.Rules, isNull), node.Line
		group.check(report)
		layout = append(layout, group)
	}
	return layout, err
}

func isNull(node yaml.Node) bool { return node.ShortTag() == "!!null" }

func (g groupLayout) check(report func(line int, cause error)) {
	durations := []yaml.Node{g.Interval, g.QueryOffset}
	for _, rule := range g.Rules {
		var fields struct {
			Alert, Expr         string
			Labels, Annotations map[string]string
			For                 yaml.Node
			KeepFiringFor       yaml.Node `yaml:"keep_firing_for"`
		}
		if rule.Decode(&fields) == nil {
			report(rule.Line, checkExpressionSize(fields.Expr))
		}
		for _, templates := range []map[string]string{fields.Labels, fields.Annotations} {
			for _, text := range templates {
				if fields.Alert != "" {
					report(rule.Line, CheckTemplateLength(text))
				}
			}
		}
		durations = append(durations, fields.For, fields.KeepFiringFor)
	}
	for _, node := range durations {
		if node.Kind == yaml.ScalarNode {
			report(node.Line, node.Decode(new(model.Duration)))
		}
	}
	for i := 0; g.Labels.Kind == yaml.MappingNode && i < len(g.Labels.Content); i += 2 {
		if name := g.Labels.Content[i]; name.Kind == yaml.ScalarNode && (name.Value == "" || name.Value == model.MetricNameLabel) {
			report(name.Line, fmt.Errorf("invalid label name %q", name.Value))
		}
	}
}

func checkExpressionSize(text string) error {
	switch size := compiler.MeasureText(text); {
	case size.Depth > query.DefaultLimits.MaxDepth:
		return fmt.Errorf("the expression nests more than %d levels of operators and parentheses", query.DefaultLimits.MaxDepth)
	case size.PatternSize > compiler.MaxPatternSize:
		return fmt.Errorf("the regular expressions of the expression have more than %d instructions", compiler.MaxPatternSize)
	}
	return nil
}

// positionPattern matches the position at the start of a message of yaml or rulefmt.
var positionPattern = regexp.MustCompile(`^\s*(?:yaml: )?(?:line (\d+): |(?:(\d+):\d+: )+)`)

// locateError rewrites an error of rulefmt as "file:line: cause".
func (l fileLayout) locateError(path string, err error) error {
	if typeErr, ok := errors.AsType[*yaml.TypeError](err); ok {
		var errs []error
		for _, message := range typeErr.Errors {
			errs = append(errs, l.locateError(path, errors.New(message)))
		}
		return errors.Join(errs...)
	}
	message, line := err.Error(), "0"
	if match := positionPattern.FindStringSubmatch(message); match != nil {
		message, line = message[len(match[0]):], cmp.Or(match[1], match[2])
	}
	if strings.HasPrefix(message, "yaml: found") {
		line = "1" // The scanner omits the number of the first line.
	}
	if ruleErr, ok := errors.AsType[*rulefmt.Error](err); ok && line == "0" {
		for _, group := range l {
			if group.Name.Value == ruleErr.Group && ruleErr.Rule <= len(group.Rules) {
				line = fmt.Sprint(group.Rules[ruleErr.Rule-1].Line)
			}
		}
	}
	if strings.Contains(message, "cannot start any token") {
		message += ", such as a tab in the indentation or a backtick"
	}
	if line == "0" {
		return fmt.Errorf("%s: %s", path, message)
	}
	return fmt.Errorf("%s:%s: %s", path, line, message)
}

// getLine returns the line of a rule, or 0.
func (l fileLayout) getLine(groupIndex, ruleIndex int) int {
	if groupIndex < len(l) && ruleIndex < len(l[groupIndex].Rules) {
		return l[groupIndex].Rules[ruleIndex].Line
	}
	return 0
}
