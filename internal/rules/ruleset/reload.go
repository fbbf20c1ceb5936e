package ruleset

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"panedb/internal/disk"
	"panedb/internal/retry"
	"panedb/internal/topology"
)

const (
	digestFileName = "rules-digest"
	// filesDigestFileName holds the digest of the rule files alone.
	filesDigestFileName = "rule-files-digest"
	PublishTimeout      = 30 * time.Second
	// epochsPerTurn is the number of epochs after which twice as many nodes try to publish their rules.
	epochsPerTurn = 2
)

var publishRetryPolicy = retry.Policy{MinDelay: time.Second, MaxDelay: 30 * time.Second}

// LoaderConfig holds what one node loads into the cluster's rule set.
type LoaderConfig struct {
	// Patterns are the globs of this node's rule files (--rules).
	Patterns         []string
	AlertmanagerURLs []string
	ExternalLabels   map[string]string
	// Directory holds the digest of the rules that this node loaded last.
	Directory string

	GetClusterTime func() time.Time
	// GetBoundary returns the time after which the points of a recording rule are not stored in an epoch.
	GetBoundary func(context.Context, topology.Published, *Rule) (int64, error)
	Registerer  prometheus.Registerer
}

// Loader makes one node's rule files the rule set of the cluster. It is safe for concurrent use.
type Loader struct {
	config           LoaderConfig
	store            *Store
	reloadSuccessful prometheus.Gauge
	// startDefinitions are the rules of this node's files when it started.
	startDefinitions []Definition

	// reloadMutex serializes the loads of this node, and guards hasLoaded.
	reloadMutex sync.Mutex
	hasLoaded   bool
}

// NewLoader reads this node's rule files.
func NewLoader(store *Store, config LoaderConfig) (*Loader, error) {
	definitions, err := loadFiles(config.Patterns, store.logger)
	if err != nil {
		return nil, err
	}
	reloadSuccessful := promauto.With(config.Registerer).NewGauge(prometheus.GaugeOpts{
		Name: "panedb_rule_last_reload_successful", Help: "0 if the last reload on this node failed.",
	})
	reloadSuccessful.Set(1)
	return &Loader{config: config, store: store, reloadSuccessful: reloadSuccessful, startDefinitions: definitions}, nil
}

// HadRulesAtStart reports whether this node's files had any rule when it started.
func (l *Loader) HadRulesAtStart() bool { return len(l.startDefinitions) > 0 }

// Reload makes this node's rule files the rule set of the cluster. After an
// error the running rules stay.
func (l *Loader) Reload(ctx context.Context) error {
	l.reloadMutex.Lock()
	defer l.reloadMutex.Unlock()
	definitions, err := loadFiles(l.config.Patterns, l.store.logger)
	if err == nil && len(listUnmatchedPatterns(l.config.Patterns)) > 0 { // lacksFiles needs the current rule set.
		syncContext, cancel := context.WithTimeout(ctx, PublishTimeout)
		defer cancel()
		_, err = l.store.documents.SyncDocuments(syncContext)
	}
	switch {
	case err != nil:
	case len(l.config.Patterns) == 0:
		err = ErrInvalidRules.Errorf("this node has no --rules; reload a node that has the rule files")
	case l.lacksFiles(l.store.GetRuleSet()) && len(l.store.GetRuleSet().CurrentRules) > 0:
		err = ErrInvalidRules.Errorf("no file matches --rules %q; to remove their rules, load a file there that holds \"groups: []\"", listUnmatchedPatterns(l.config.Patterns))
	default:
		loaded := newDocument(definitions, l.config)
		err = l.publish(ctx, &loaded, func(*Set) *Document { return &loaded })
	}
	if err != nil {
		l.reloadSuccessful.Set(0)
		l.store.logger.Error("Reloading the rule files failed; the running rules stay", "err", err)
		return err
	}
	l.reloadSuccessful.Set(1)
	return nil
}

func (l *Loader) RunReloads(ctx context.Context, reloads <-chan os.Signal) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-reloads:
			_ = l.Reload(ctx) // It logs its error.
		}
	}
}

// listUnmatchedPatterns returns the patterns that match no file.
func listUnmatchedPatterns(patterns []string) []string {
	return slices.DeleteFunc(slices.Clone(patterns), func(pattern string) bool {
		matches, _ := filepath.Glob(pattern) // Loading has reported a malformed pattern.
		return len(matches) > 0
	})
}

// lacksFiles reports whether this node has no rule file at all, or none for a pattern that rules of current came from.
func (l *Loader) lacksFiles(current *Set) bool {
	unmatched := listUnmatchedPatterns(l.config.Patterns)
	return len(unmatched) == len(l.config.Patterns) || slices.ContainsFunc(unmatched, func(pattern string) bool {
		return slices.ContainsFunc(current.CurrentRules, func(member *Rule) bool {
			isMatch, _ := filepath.Match(filepath.Clean(pattern), filepath.Clean(member.File))
			return isMatch
		})
	})
}

// PublishAtStart replaces the rule set if the cluster has none, or if this
// node's files have changed since it last loaded them. So neither a restart nor
// a new node with old files undoes a reload on another node. Missing files remove no rule.
func (l *Loader) PublishAtStart(ctx context.Context) {
	if _, err := os.Stat(l.GetDigestPath()); err != nil && len(l.config.Patterns) == 0 {
		_ = os.WriteFile(l.GetDigestPath(), nil, 0o600) // It makes a later start with --rules a change. A reload does so too.
	}
	if len(l.config.Patterns) == 0 {
		return
	}
	published, err := l.store.documents.WaitPublished(ctx, 0)
	if err != nil {
		return
	} else if l.lacksFiles(l.store.GetRuleSet()) {
		l.store.logger.Warn("No file matches --rules, so the cluster's rule set stays", "patterns", listUnmatchedPatterns(l.config.Patterns))
		return
	}
	initial := newDocument(l.startDefinitions, l.config)
	loaded := initial
	lastDigest, readErr := os.ReadFile(l.GetDigestPath())
	lastFilesDigest, _ := os.ReadFile(l.GetFilesDigestPath())
	getReplacement := func(current *Set) *Document {
		if current.Digest != "" && readErr != nil && loaded.Digest != current.Digest {
			loaded = initial // This start publishes nothing, so the next one must detect a change of the files since initial.
		}
		replacement := loaded
		if current.Digest != "" && (readErr != nil || string(lastDigest) == loaded.Digest) {
			return nil
		} else if current.Digest != "" && string(lastFilesDigest) == loaded.getFilesDigest()+string(lastDigest) { // Only the flags have changed.
			replacement = newDocument(current.Rules[:len(current.CurrentRules)], l.config)
		}
		if replacement.Digest == current.Digest {
			return nil
		}
		return &replacement
	}
	// Turns are counted in epochs, so that no further node calls a coordinator that is in trouble.
	for delay := epochsPerTurn * bits.Len(l.store.CountPrecedingNodes()); delay > 0 && err == nil && getReplacement(l.store.GetRuleSet()) != nil; delay-- {
		published, err = l.store.documents.WaitPublished(ctx, published.Number)
	}
	_ = publishRetryPolicy.Run(ctx, func() (err error) { // It fails only when ctx ends.
		l.reloadMutex.Lock()
		defer l.reloadMutex.Unlock()
		if !l.hasLoaded {
			// The files can have changed since the start, and another node can have loaded them.
			if definitions, loadErr := loadFiles(l.config.Patterns, l.store.logger); loadErr == nil && !l.lacksFiles(l.store.GetRuleSet()) {
				loaded = newDocument(definitions, l.config)
			}
			err = l.publish(ctx, &loaded, getReplacement)
		}
		if err != nil && ctx.Err() == nil {
			l.store.logger.Warn("Publishing the rules failed; retrying", "err", err)
		}
		return err
	})
}

// publish requires reloadMutex. It replaces the rule set unless getReplacement returns nil, calls the
// coordinator only if that is not so for this node's copy, and records that this node has loaded a document.
// getReplacement can change loaded.
func (l *Loader) publish(ctx context.Context, loaded *Document, getReplacement func(current *Set) *Document) error {
	if current := l.store.GetRuleSet(); getReplacement(current) != nil {
		if err := l.replaceRuleSet(ctx, getReplacement); err != nil {
			return err
		}
	} else if current.Digest != loaded.Digest {
		l.store.logger.Warn("This node's rule files differ from the cluster's rule set, which stays; reload this node to replace it")
	}
	l.hasLoaded = true
	// This file is first, since it alone keeps a restart after a crash from publishing.
	if err := writeDigestFile(l.GetDigestPath(), loaded.Digest); err != nil {
		return err
	}
	// The suffix invalidates this file if a downgraded node replaces only the other.
	return writeDigestFile(l.GetFilesDigestPath(), loaded.getFilesDigest()+loaded.Digest)
}

// writeDigestFile replaces the file at path. If that fails, as on a full disk, it overwrites the existing block.
// digest fits in one sector and the file is never emptied, so a crash leaves the old or the new digest.
func writeDigestFile(path, digest string) error {
	replaceErr := disk.ReplaceFile(path, []byte(digest), 0o600)
	if replaceErr == nil {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return replaceErr
	}
	if _, err = file.WriteString(digest); err == nil {
		err = file.Truncate(int64(len(digest)))
	}
	return errors.Join(err, disk.SyncFile(file), file.Close())
}

// replaceRuleSet starts again if another node replaces the rule set meanwhile, so that the rules of that set are ended too.
func (l *Loader) replaceRuleSet(ctx context.Context, getReplacement func(current *Set) *Document) error {
	ctx, cancel := context.WithTimeout(ctx, PublishTimeout)
	defer cancel()
	for {
		published, err := l.store.documents.SyncDocuments(ctx)
		current := l.store.GetInstalledRuleSet()
		replacement := getReplacement(current.Set)
		if err != nil || replacement == nil {
			return err
		}
		loaded, ruleCount := l.inheritAlertmanagers(*replacement, current.Set), len(replacement.Rules)
		if loaded.Digest == current.Set.Digest {
			// The proposal of a failed reload can still be in transit, and must not take effect after this one.
			if isFenced, err := l.store.documents.ReplaceDocument(ctx, DocumentKey, current.encoded, current.encoded); err != nil || isFenced {
				return err
			}
			continue
		}
		loaded.Rules = slices.Clone(loaded.Rules)
		isStored := func(ended *Rule) bool { // After an error, a later reload removes the rule.
			boundary, err := l.config.GetBoundary(ctx, published, ended)
			return err == nil && boundary >= ended.Recorded.EndTime
		}
		if err := loaded.prepareToReplace(current.Set, published, l.config.GetClusterTime(), isStored); err != nil {
			return err
		}
		encoded, _ := json.Marshal(loaded) // Strings, integers and their containers always marshal.
		if isReplaced, err := l.store.documents.ReplaceDocument(ctx, DocumentKey, current.encoded, encoded); err != nil {
			return fmt.Errorf("replicate the rule set: %w", err)
		} else if isReplaced {
			l.store.logger.Info("Loaded the cluster's rules", "rules", ruleCount, "patterns", l.config.Patterns)
			return nil
		}
	}
}

// inheritAlertmanagers keeps those of another node if this one has none, since the nodes without any use them.
func (l *Loader) inheritAlertmanagers(loaded Document, current *Set) Document {
	source := l.store.documents.LocalNode()
	if len(loaded.AlertmanagerURLs) == 0 && current.AlertmanagerSource != 0 && current.AlertmanagerSource != source {
		source, loaded = current.AlertmanagerSource, newDocument(loaded.Rules, LoaderConfig{AlertmanagerURLs: current.AlertmanagerURLs, ExternalLabels: loaded.ExternalLabels})
	}
	loaded.AlertmanagerSource = source
	return loaded
}

func (l *Loader) GetDigestPath() string { return filepath.Join(l.config.Directory, digestFileName) }

func (l *Loader) GetFilesDigestPath() string {
	return filepath.Join(l.config.Directory, filesDigestFileName)
}
