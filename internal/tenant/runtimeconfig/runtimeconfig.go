// Package runtimeconfig reads the file of --runtime-config: the tokens and the limits of
// each tenant, under Mimir's names where it has one. docs/tenants.md describes it.
package runtimeconfig

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/relabel"
	"github.com/prometheus/prometheus/promql/parser"
	"go.yaml.in/yaml/v3"

	"panedb/internal/secretfile"
	"panedb/internal/tenant"
	"panedb/internal/yamlinput"
)

// documentVersion is that of the JSON form of a Config.
const documentVersion = 1

// defaultBurstSeconds times the ingestion rate is the default burst size. It covers one scrape interval.
const defaultBurstSeconds = 15

// Config is an immutable, validated file. It holds hashes in place of tokens. The zero value limits nothing.
type Config struct {
	Version   int                      `json:"version"`
	Overrides map[tenant.ID]*Overrides `json:"overrides,omitempty"`
}

// Overrides are the settings of one tenant.
type Overrides struct {
	Limits
	// The tokens are results of HashToken.
	ReadTokens  []string `json:"readTokens,omitempty"`
	WriteTokens []string `json:"writeTokens,omitempty"`
	// AlertmanagerURLs can have passwords, and so are no Limits, which the tenant can read.
	AlertmanagerURLs []string `json:"alertmanagerUrls,omitempty"`
}

// Limits apply to the whole cluster. A zero field is no limit.
type Limits struct {
	MaxSeries int `yaml:"max_global_series_per_user" json:"max_global_series_per_user,omitempty"`
	// IngestionRate is in samples per second, and IngestionBurstSize in samples.
	IngestionRate      float64           `yaml:"ingestion_rate" json:"ingestion_rate,omitempty"`
	IngestionBurstSize int               `yaml:"ingestion_burst_size" json:"ingestion_burst_size,omitempty"`
	RelabelConfigs     []*relabel.Config `yaml:"metric_relabel_configs" json:"metric_relabel_configs,omitempty"`
	BlockedQueries     []BlockedQuery    `yaml:"blocked_queries" json:"blocked_queries,omitempty"`
	// QueryWeight is the tenant's share of the cores while queries wait, relative to 1 for other tenants.
	QueryWeight float64 `yaml:"query_weight" json:"query_weight,omitempty"`
	// SummaryMemoryShare is the fraction of each node's --summary-memory that may be planned for the tenant.
	SummaryMemoryShare float64 `yaml:"summary_memory_share" json:"summary_memory_share,omitempty"`
	// MaxRulesPerGroup and MaxRuleGroups apply to the ruler API.
	MaxRulesPerGroup int `yaml:"ruler_max_rules_per_rule_group" json:"ruler_max_rules_per_rule_group,omitempty"`
	MaxRuleGroups    int `yaml:"ruler_max_rule_groups_per_tenant" json:"ruler_max_rule_groups_per_tenant,omitempty"`
	// RuleCores is the counted work of rules, in seconds per second, that precedes all queries. Zero selects a default.
	RuleCores float64 `yaml:"ruler_reserved_cores" json:"ruler_reserved_cores,omitempty"`
}

// GetBurstSize returns IngestionBurstSize, or its default.
func (l *Limits) GetBurstSize() float64 {
	return cmp.Or(float64(l.IngestionBurstSize), defaultBurstSeconds*l.IngestionRate)
}

// BlockedQuery matches the whole text of a query.
type BlockedQuery struct {
	Pattern string `yaml:"pattern" json:"pattern"`
	IsRegex bool   `yaml:"regex" json:"regex,omitempty"`
	Reason  string `yaml:"reason" json:"reason,omitempty"`

	matcher *labels.FastRegexMatcher
	// canonical is Pattern as the parser prints it, or empty if that is not Prometheus's PromQL.
	canonical string
}

// Matches takes a query as it was sent, and as the parser prints it, which is empty for an invalid one. A regular expression may match either.
func (b *BlockedQuery) Matches(text, canonical string) bool {
	switch {
	case b.IsRegex:
		return b.matcher.MatchString(strings.TrimSpace(text)) || canonical != "" && b.matcher.MatchString(canonical)
	case b.canonical != "" && canonical != "":
		return canonical == b.canonical
	}
	pattern := removeWhitespace(b.Pattern)
	return removeWhitespace(text) == pattern || removeWhitespace(canonical) == pattern
}

func removeWhitespace(text string) string { return strings.Join(strings.Fields(text), "") }

// HashToken returns the form in which the cluster stores a token.
func HashToken(token string) string { return secretfile.HashToken(token) }

var noOverrides Overrides

// Get returns the settings of a tenant. The result is not nil.
func (c *Config) Get(id tenant.ID) *Overrides { return cmp.Or(c.Overrides[id], &noOverrides) }

// HasTokens reports whether any tenant has a token.
func (c *Config) HasTokens() bool {
	for _, overrides := range c.Overrides {
		if len(overrides.ReadTokens)+len(overrides.WriteTokens) > 0 {
			return true
		}
	}
	return false
}

// ListTokens returns the hashes of all tenants' tokens.
func (c *Config) ListTokens() (hashes []string) {
	for _, overrides := range c.Overrides {
		hashes = append(append(hashes, overrides.ReadTokens...), overrides.WriteTokens...)
	}
	return hashes
}

// file is the YAML form of a Config.
type file struct {
	Overrides map[string]fileOverrides `yaml:"overrides"`
}

type fileOverrides struct {
	Limits         `yaml:",inline"`
	ReadTokens     []string           `yaml:"read_tokens"`
	WriteTokens    []string           `yaml:"write_tokens"`
	ReadTokenFile  string             `yaml:"read_token_file"`
	WriteTokenFile string             `yaml:"write_token_file"`
	Alertmanager   alertmanagerClient `yaml:"ruler_alertmanager_client_config"`
}

type alertmanagerClient struct {
	// URLs is a comma-separated list.
	URLs     string `yaml:"alertmanager_url"`
	Username string `yaml:"basic_auth_username"`
	Password string `yaml:"basic_auth_password"`
}

// listURLs puts the credentials into each URL.
func (c alertmanagerClient) listURLs() (urls []string, err error) {
	for index, text := range strings.FieldsFunc(c.URLs, func(r rune) bool { return r == ',' }) {
		parsed, err := url.Parse(strings.TrimSpace(text))
		if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" {
			// The text can have a password.
			return nil, fmt.Errorf("URL %d of alertmanager_url: expected the form http://HOST:PORT or https://HOST:PORT", index+1)
		} else if c.Username != "" {
			parsed.User = url.UserPassword(c.Username, c.Password)
		}
		urls = append(urls, parsed.String())
	}
	return urls, nil
}

// Load is Read without known token files.
func Load(path string) (*Config, error) {
	content, err := Read(path, nil)
	if err != nil {
		return nil, err
	}
	return content.Config, nil
}

// Read reads a file, and the token files that it names. An unknown key is an error, since its limit would not apply.
// So is a token file that is absent or empty, unless it is in known, which is the TokenFiles of an earlier result.
func Read(path string, known TokenFiles) (*Content, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	content, err := parseFile(text, filepath.Dir(path), known)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return content, nil
}

func parseFile(content []byte, directory string, known TokenFiles) (*Content, error) {
	var parsed file
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	// A file that is being rewritten is empty for a moment, and must not revoke all tokens.
	if err := decoder.Decode(&parsed); errors.Is(err, io.EOF) {
		return nil, errors.New(`the file is empty; write "overrides: {}" for no overrides`)
	} else if err != nil {
		return nil, redactYAMLError(err, content)
	}
	if err := yamlinput.CheckEnd(decoder); err != nil {
		return nil, fmt.Errorf("%w; put all overrides in one", err)
	} else if err := checkNumbers(content); err != nil {
		return nil, err
	}
	config := &Config{Version: documentVersion, Overrides: map[tenant.ID]*Overrides{}}
	result := &Content{Config: config, TokenFiles: TokenFiles{}}
	for _, name := range slices.Sorted(maps.Keys(parsed.Overrides)) {
		id, err := tenant.Parse(name)
		if key, _, hasColon := strings.Cut(name, ":"); hasColon { // The rest can be a token.
			return nil, fmt.Errorf("the tenant name that starts with %q is invalid: expected a space after the colon", key+":")
		} else if err != nil {
			return nil, err
		}
		entry := parsed.Overrides[name]
		overrides := &Overrides{Limits: entry.Limits}
		var readErr, writeErr, urlErr error
		overrides.AlertmanagerURLs, urlErr = entry.Alertmanager.listURLs()
		overrides.ReadTokens, readErr = result.addTokens(tokenList{id, readRole}, entry.ReadTokens, directory, entry.ReadTokenFile, known)
		overrides.WriteTokens, writeErr = result.addTokens(tokenList{id, writeRole}, entry.WriteTokens, directory, entry.WriteTokenFile, known)
		if err := cmp.Or(readErr, writeErr, urlErr, overrides.validate(), overrides.prepare()); err != nil {
			return nil, fmt.Errorf("tenant %q: %w", name, err)
		}
		config.Overrides[id] = overrides
	}
	return result, nil
}

func (l *Limits) validate() error {
	const maxQueryWeight = 1000
	checkRange := func(name string, value, maxValue float64) error {
		if value >= 0 && value <= maxValue {
			return nil
		}
		return fmt.Errorf("%s is %g; expected 0 (no setting) to %g", name, value, maxValue)
	}
	err := cmp.Or(
		checkRange("max_global_series_per_user", float64(l.MaxSeries), math.MaxInt64/2), checkRange("ingestion_rate", l.IngestionRate, math.MaxInt64/2),
		checkRange("ingestion_burst_size", float64(l.IngestionBurstSize), math.MaxInt64/2),
		checkRange("query_weight", l.QueryWeight, maxQueryWeight), checkRange("summary_memory_share", l.SummaryMemoryShare, 1),
		checkRange("ruler_max_rules_per_rule_group", float64(l.MaxRulesPerGroup), math.MaxInt32),
		checkRange("ruler_max_rule_groups_per_tenant", float64(l.MaxRuleGroups), math.MaxInt32), checkRange("ruler_reserved_cores", l.RuleCores, math.MaxInt16),
	)
	if err != nil {
		return err
	}
	for index, rule := range l.RelabelConfigs {
		if rule == nil {
			return fmt.Errorf("metric_relabel_configs[%d] is empty", index)
		} else if err := rule.Validate(model.UTF8Validation); err != nil {
			return fmt.Errorf("metric_relabel_configs[%d]: %w", index, err)
		}
	}
	return nil
}

// prepare sets the fields that have no encoded form.
func (l *Limits) prepare() (err error) {
	for _, rule := range l.RelabelConfigs {
		if rule != nil {
			rule.NameValidationScheme = model.UTF8Validation
		}
	}
	for index := range l.BlockedQueries {
		blocked := &l.BlockedQueries[index]
		if pattern := strings.TrimSpace(blocked.Pattern); pattern == "" {
			return fmt.Errorf("blocked_queries[%d] has no pattern", index)
		} else if !blocked.IsRegex {
			if expression, err := parser.NewParser(parser.Options{EnableExperimentalFunctions: true}).ParseExpr(pattern); err == nil {
				blocked.canonical = expression.String()
			}
		} else if blocked.matcher, err = labels.NewFastRegexMatcher(pattern); err != nil {
			return fmt.Errorf("blocked_queries[%d]: %w", index, err)
		}
	}
	return nil
}

// Encode returns the form that the cluster replicates. Equal configurations give equal bytes.
func (c *Config) Encode() []byte {
	document, _ := json.Marshal(c) // Validated names and finite numbers always encode.
	return document
}

// Decode reads the result of Encode.
func Decode(document []byte) (*Config, error) {
	config := &Config{}
	if err := json.Unmarshal(document, config); err != nil {
		return nil, err
	} else if config.Version != documentVersion {
		return nil, fmt.Errorf("the runtime configuration has version %d, expected %d", config.Version, documentVersion)
	}
	for _, overrides := range config.Overrides {
		if err := overrides.prepare(); err != nil {
			return nil, err
		}
	}
	return config, nil
}
