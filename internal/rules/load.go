package rules

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"go.yaml.in/yaml/v3"

	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/query"
)

// ErrInvalidRules reports rule files that cannot be loaded.
var ErrInvalidRules = errid.Define("invalid-rules", errid.Invalid)

// maxFileBytes is the size limit of one rule file.
const maxFileBytes = 16 << 20

// Load reads and validates the rule files that match the glob patterns. Each
// line of an error has the form "file:line: cause". A pattern with a wildcard
// may match no file.
func Load(patterns []string) ([]Definition, error) {
	paths, err := expandPatterns(patterns)
	var definitions []Definition
	for _, path := range paths {
		loaded, fileErr := loadFile(path)
		definitions, err = append(definitions, loaded...), errors.Join(err, fileErr)
	}
	if err == nil {
		_, err = newRuleSet(document{Rules: definitions})
	}
	if err != nil {
		return nil, ErrInvalidRules.WithText(err.Error())
	}
	return definitions, nil
}

func expandPatterns(patterns []string) (paths []string, err error) {
	for _, pattern := range patterns {
		matches, globErr := filepath.Glob(pattern)
		if globErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", pattern, globErr))
		} else if len(matches) == 0 && !strings.ContainsAny(pattern, "*?[") {
			matches = []string{pattern} // Reading it reports the cause.
		}
		for _, path := range matches {
			if !slices.Contains(paths, path) {
				paths = append(paths, path)
			}
		}
	}
	return paths, err
}

// fileLayout holds the positions in a rule file.
type fileLayout struct {
	Groups []struct {
		Name  yaml.Node
		Rules []yaml.Node
	}
}

func loadFile(path string) ([]Definition, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil, fmt.Errorf("%s: is a directory; use a pattern such as %s", path, filepath.Join(path, "*.yaml"))
	} else if err == nil && info.Size() > maxFileBytes {
		return nil, fmt.Errorf("%s: the file has %d bytes, over the limit of %d", path, info.Size(), maxFileBytes)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	layout, err := readLayout(path, content)
	if err != nil {
		return nil, err
	}
	groups, errs := rulefmt.Parse(content, false, model.UTF8Validation, compiler.Parser(), slog.New(slog.DiscardHandler))
	for i := range errs {
		errs[i] = layout.locateError(path, errs[i])
	}
	if len(errs) > 0 {
		return nil, errors.Join(errs...)
	}
	var definitions []Definition
	for groupIndex, group := range groups.Groups {
		for ruleIndex, rule := range group.Rules {
			definitions = append(definitions, newDefinition(path, layout.Groups[groupIndex].Rules[ruleIndex].Line, group, rule))
		}
	}
	return definitions, nil
}

// readLayout also refuses what rulefmt would ignore or parse too slowly. It
// leaves syntax errors to rulefmt.
func readLayout(path string, content []byte) (layout fileLayout, err error) {
	decoder := yaml.NewDecoder(strings.NewReader(string(content)))
	if decoder.Decode(&layout) != nil {
		return layout, nil
	}
	if next := new(yaml.Node); decoder.Decode(next) == nil && next.Content[0].Tag != "!!null" {
		return layout, fmt.Errorf("%s:%d: a second YAML document; put all groups in one", path, next.Line)
	}
	for i := range layout.Groups {
		group := &layout.Groups[i]
		group.Rules = slices.DeleteFunc(group.Rules, func(rule yaml.Node) bool { return rule.ShortTag() == "!!null" })
		for _, rule := range group.Rules {
			var fields struct{ Expr string }
			if limit := query.DefaultLimits.MaxDepth; rule.Decode(&fields) == nil && compiler.MeasureDepth(fields.Expr) > limit {
				return layout, fmt.Errorf("%s:%d: the expression nests more than %d levels of operators and parentheses", path, rule.Line, limit)
			}
		}
	}
	return layout, nil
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
		message, line = message[len(match[0]):], match[1]+match[2]
	}
	if ruleErr, ok := errors.AsType[*rulefmt.Error](err); ok && line == "0" {
		for _, group := range l.Groups {
			if group.Name.Value == ruleErr.Group && ruleErr.Rule <= len(group.Rules) {
				line = fmt.Sprint(group.Rules[ruleErr.Rule-1].Line)
			}
		}
	}
	if line == "0" {
		return fmt.Errorf("%s: %s", path, message)
	}
	return fmt.Errorf("%s:%s: %s", path, line, message)
}

func newDefinition(path string, line int, group rulefmt.RuleGroup, rule rulefmt.Rule) Definition {
	definition := Definition{
		File: path, Line: line, Group: group.Name, Interval: time.Duration(group.Interval), Limit: group.Limit,
		Name: rule.Alert + rule.Record, IsRecording: rule.Record != "", Expression: rule.Expr,
		For: time.Duration(rule.For), KeepFiringFor: time.Duration(rule.KeepFiringFor), Annotations: rule.Annotations,
	}
	if group.QueryOffset != nil {
		definition.QueryOffset = time.Duration(*group.QueryOffset)
	}
	if len(group.Labels)+len(rule.Labels) > 0 {
		definition.Labels = map[string]string{}
		maps.Copy(definition.Labels, group.Labels)
		maps.Copy(definition.Labels, rule.Labels)
	}
	return definition
}
