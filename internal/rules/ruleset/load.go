package ruleset

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"

	"panedb/internal/compiler"
	"panedb/internal/errid"
)

// ErrInvalidRules reports rule files that cannot be loaded.
var ErrInvalidRules = errid.Define("invalid-rules", errid.Invalid)

// maxFileBytes is the size limit of one rule file.
const maxFileBytes = 16 << 20

// Load reads and validates the rule files that match the glob patterns. Each
// line of an error has the form "file:line: cause". A pattern with a wildcard
// may match no file.
func Load(patterns []string) ([]Definition, error) { return loadFiles(patterns, slog.Default()) }

func loadFiles(patterns []string, logger *slog.Logger) ([]Definition, error) {
	paths, err := expandPatterns(patterns)
	var definitions []Definition
	for _, path := range paths {
		loaded, fileErr := loadFile(path, logger)
		definitions, err = append(definitions, loaded...), errors.Join(err, fileErr)
	}
	if err == nil {
		_, err = NewSet(Document{Rules: definitions})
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

func loadFile(path string, logger *slog.Logger) ([]Definition, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil, fmt.Errorf("%s: is a directory; use a pattern such as %s", path, filepath.Join(path, "*.yaml"))
	} else if err == nil && info.Size() > maxFileBytes {
		return nil, fmt.Errorf("%s: the file has %d bytes, over the limit of %d", path, info.Size(), maxFileBytes)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseFile(path, content, logger)
}

func parseFile(path string, content []byte, logger *slog.Logger) ([]Definition, error) {
	layout, err := readLayout(path, content)
	if err != nil {
		return nil, err
	}
	groups, errs := rulefmt.Parse(content, false, model.UTF8Validation, compiler.RuleParser(), logger.With("file", path))
	for i := range errs {
		errs[i] = layout.locateError(path, errs[i])
	}
	if len(errs) > 0 {
		// rulefmt decodes twice, so it can report an error twice.
		return nil, errors.Join(slices.CompactFunc(errs, func(a, b error) bool { return a.Error() == b.Error() })...)
	}
	var definitions []Definition
	for groupIndex, group := range groups.Groups {
		for ruleIndex, rule := range group.Rules {
			definitions = append(definitions, newDefinition(path, layout.getLine(groupIndex, ruleIndex), group, rule))
		}
	}
	return definitions, nil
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
