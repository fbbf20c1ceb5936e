package ruleset

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"go.yaml.in/yaml/v3"

	"panedb/internal/budget"
	"panedb/internal/yamlinput"
)

// Namespaces holds the rule groups of the ruler API by namespace, each in the order of its creation.
type Namespaces map[string][]Group

// Group is a rule group as the ruler API takes and returns it.
type Group struct {
	Name        string            `json:"name" yaml:"name"`
	Interval    model.Duration    `json:"interval,omitempty" yaml:"interval,omitempty"`
	QueryOffset *model.Duration   `json:"query_offset,omitempty" yaml:"query_offset,omitempty"`
	Limit       int               `json:"limit,omitempty" yaml:"limit,omitempty"`
	Labels      map[string]string `json:"labels,omitempty" yaml:"labels,omitempty"`
	// EvaluationDelay is Mimir's earlier name of QueryOffset. IsAligned has no effect, since every step is aligned.
	EvaluationDelay *model.Duration `json:"evaluation_delay,omitempty" yaml:"evaluation_delay,omitempty"`
	IsAligned       bool            `json:"align_evaluation_time_on_interval,omitempty" yaml:"align_evaluation_time_on_interval,omitempty"`
	Rules           []GroupRule     `json:"rules" yaml:"rules"`
}

// GroupRule is rulefmt.Rule with a JSON form.
type GroupRule struct {
	Record        string            `json:"record,omitempty" yaml:"record,omitempty"`
	Alert         string            `json:"alert,omitempty" yaml:"alert,omitempty"`
	Expr          string            `json:"expr" yaml:"expr"`
	For           model.Duration    `json:"for,omitempty" yaml:"for,omitempty"`
	KeepFiringFor model.Duration    `json:"keep_firing_for,omitempty" yaml:"keep_firing_for,omitempty"`
	Labels        map[string]string `json:"labels,omitempty" yaml:"labels,omitempty"`
	Annotations   map[string]string `json:"annotations,omitempty" yaml:"annotations,omitempty"`
}

const (
	// MaxGroupBytes bounds the YAML of a group, and its rules once the aliases and the group's labels are expanded.
	MaxGroupBytes = 2 << 20
	// maxNamespaceBytes bounds the name of a namespace, which each of its rules repeats.
	maxNamespaceBytes = 1024
	// minGroupInterval bounds the points of a recorded series, which ingestion_rate does not count.
	minGroupInterval = model.Duration(time.Second)
)

// countBytes returns the length of the strings in the definitions of g.
func (g Group) countBytes() (count int) {
	for _, rule := range g.Rules {
		count += rule.countBytes()
	}
	return count + len(g.Rules)*(len(g.Name)+countPairBytes(g.Labels))
}

func (r GroupRule) countBytes() int {
	return len(r.Record) + len(r.Alert) + len(r.Expr) + countPairBytes(r.Labels) + countPairBytes(r.Annotations)
}

func countPairBytes(pairs map[string]string) (count int) {
	for name, value := range pairs {
		count += len(name) + len(value) + 1
	}
	return count
}

// groupPositionPattern matches the position in an error of parseFile, which is not one in the text of a client.
var groupPositionPattern = regexp.MustCompile(`(?m)^group(:\d+)?: `)

// ParseGroup validates the YAML of one group for a namespace, as a group of a rule file.
// It calls admit before it compiles the rules, and returns its error.
func ParseGroup(namespace string, content []byte, admit func(Group) error) (Group, error) {
	group, err := decodeGroup(content)
	if err == nil && (len(namespace) > maxNamespaceBytes || !utf8.ValidString(namespace)) {
		err = fmt.Errorf("the name of a namespace must be UTF-8 of at most %d bytes", maxNamespaceBytes)
	}
	if err == nil {
		if err := admit(group); err != nil {
			return Group{}, err
		}
		plain := group
		plain.EvaluationDelay, plain.IsAligned = nil, false
		file, _ := Namespaces{"groups": {plain}}.Encode(budget.NewUnlimitedReservation()) // EstimateParseBytes covers it.
		if _, err = parseFile("group", file, slog.New(slog.DiscardHandler)); err == nil {
			_, err = NewSet(Document{Rules: Namespaces{namespace: {group}}.listDefinitions()})
		}
	}
	if err != nil {
		return Group{}, ErrInvalidRules.WithText(groupPositionPattern.ReplaceAllString(err.Error(), ""))
	}
	return group, nil
}

func decodeGroup(content []byte) (Group, error) {
	if len(content) > MaxGroupBytes {
		return Group{}, fmt.Errorf("the group has over %d bytes; divide it", MaxGroupBytes)
	} else if countIndicators(content) > maxGroupIndicators {
		return Group{}, fmt.Errorf("the group has over %d keys, list items and brackets; divide it", maxGroupIndicators)
	}
	var posted struct {
		Group         `yaml:",inline"`
		SourceTenants []string `yaml:"source_tenants"`
		Groups        yaml.Node
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	err := decoder.Decode(&posted)
	var endErr error
	if err == nil {
		endErr = yamlinput.CheckEnd(decoder)
	}
	switch {
	case errors.Is(err, io.EOF):
		err = errors.New("the request has no rule group")
	case !posted.Groups.IsZero():
		err = errors.New(`expected one group, with "name" and "rules", and not a rule file with "groups"; mimirtool rules load takes a file`)
	case err != nil:
		err = errors.New(unknownFieldPattern.ReplaceAllString(err.Error(), "$1"))
	case endErr != nil:
		err = fmt.Errorf("%w; send one group in each request", endErr)
	case len(posted.SourceTenants) > 0:
		err = errors.New("source_tenants is not supported: a rule reads only its own tenant")
	case posted.countBytes() > MaxGroupBytes:
		err = fmt.Errorf("the rules of the group have over %d bytes; divide it", MaxGroupBytes)
	case posted.Interval != 0 && posted.Interval < minGroupInterval:
		err = fmt.Errorf("interval is %s; it must be at least %s", posted.Interval, minGroupInterval)
	case slices.Contains([]string{".", "..", "/"}, posted.Name): // A client that deleted "." would be redirected to its namespace.
		err = fmt.Errorf("no path of the ruler API can name the group %q; rename it", posted.Name)
	case len(posted.Rules) == 0:
		err = fmt.Errorf("the group %q has no rules", posted.Name)
	case posted.QueryOffset != nil && posted.EvaluationDelay != nil && *posted.QueryOffset != *posted.EvaluationDelay:
		err = errors.New("query_offset and evaluation_delay differ; set only query_offset")
	}
	return posted.Group, err
}

var unknownFieldPattern = regexp.MustCompile(`(field \S+ not found) in type .*`)

// listDefinitions orders the namespaces by name, like the files of a pattern.
func (n Namespaces) listDefinitions() (definitions []Definition) {
	for _, namespace := range slices.Sorted(maps.Keys(n)) {
		for _, group := range n[namespace] {
			settings := rulefmt.RuleGroup{
				Name: group.Name, Interval: group.Interval, QueryOffset: cmp.Or(group.QueryOffset, group.EvaluationDelay), Limit: group.Limit, Labels: group.Labels,
			}
			for _, rule := range group.Rules {
				definition := newDefinition(namespace, 0, settings, rulefmt.Rule(rule))
				definition.IsInNamespace = true
				definitions = append(definitions, definition)
			}
		}
	}
	return definitions
}

// FindGroup returns the index of a group in its namespace, or -1.
func (n Namespaces) FindGroup(namespace, name string) int {
	return slices.IndexFunc(n[namespace], func(group Group) bool { return group.Name == name })
}

// PutGroup adds a group, or replaces the one with its name. It modifies no slice of n.
func (n Namespaces) PutGroup(namespace string, group Group) {
	groups := slices.Clone(n[namespace])
	if index := n.FindGroup(namespace, group.Name); index >= 0 {
		groups[index] = group
	} else {
		groups = append(groups, group)
	}
	n[namespace] = groups
}

// DeleteGroup also deletes the namespace of its last group. It modifies no slice of n.
func (n Namespaces) DeleteGroup(namespace, name string) {
	if n[namespace] = slices.DeleteFunc(slices.Clone(n[namespace]), func(group Group) bool { return group.Name == name }); len(n[namespace]) == 0 {
		delete(n, namespace)
	}
}

// ListFileRules returns a copy of the current rules that are in no namespace.
func (s *Set) ListFileRules() []Definition {
	return slices.DeleteFunc(slices.Clone(s.Rules[:len(s.CurrentRules)]), func(d Definition) bool { return d.IsInNamespace })
}

// UpdateNamespaces commits what change makes of a copy of the namespaces, and repeats it after a concurrent update.
// checkSize gets the bytes of the current and the next document. The call needs topology.ClusterVersion5.
func (l *Loader) UpdateNamespaces(ctx context.Context, change func(Namespaces) error, checkSize func(currentBytes, nextBytes int) error) error {
	ctx, cancel := context.WithTimeout(ctx, PublishTimeout)
	defer cancel()
	for {
		published, err := l.store.documents.SyncDocuments(ctx)
		if err != nil {
			return err
		}
		current := l.store.GetInstalledRuleSet()
		next := current.Set.Document
		next.Rules, next.Namespaces = current.Set.ListFileRules(), Namespaces{}
		maps.Copy(next.Namespaces, current.Set.Namespaces)
		if err := change(next.Namespaces); err != nil {
			return err
		}
		encoded := current.encoded // An unchanged document still fences the proposal of a failed call.
		if computeDigest(next.Namespaces) != computeDigest(current.Set.Namespaces) {
			if encoded, err = l.encodeSuccessor(ctx, next, current.Set, published); err != nil {
				return err
			} else if err := checkSize(len(current.encoded), len(encoded)); err != nil {
				return err
			}
		}
		if isReplaced, err := l.store.documents.ReplaceDocument(ctx, DocumentKey, current.encoded, encoded); err != nil || isReplaced {
			return err
		}
	}
}
