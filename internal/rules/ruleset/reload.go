package ruleset

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"panedb/internal/topology"
)

// PublishTimeout bounds one change of a document.
const PublishTimeout = 30 * time.Second

// LoaderConfig holds what one node loads into the cluster's rule set.
type LoaderConfig struct {
	// Patterns are the globs of this node's rule files (--rules).
	Patterns         []string
	AlertmanagerURLs []string
	ExternalLabels   map[string]string
	// Directory is the node's data directory.
	Directory string

	GetClusterTime func() time.Time
	// GetBoundary returns the time after which the points of a recording rule are not stored in an epoch.
	GetBoundary func(context.Context, topology.Published, *Rule) (int64, error)
	// FindLastSampleTimes returns the time of the last recent sample of each metric name that has one.
	FindLastSampleTimes func(ctx context.Context, published topology.Published, names []string) map[string]int64
	Registerer          prometheus.Registerer
}

// Loader makes one node's rule files the rule set of the cluster. It is safe for concurrent use.
type Loader struct {
	config LoaderConfig
	store  *Store
	// loadErr holds the result of GetLoadError.
	loadErr atomic.Pointer[error]
	// startDefinitions are the rules of this node's files when it started, unless those had startErr.
	startDefinitions []Definition
	startErr         error
	// hasTriedStart is set once the first attempt to publish startDefinitions has ended.
	hasTriedStart atomic.Bool

	// reloadMutex serializes the loads of this node, and guards hasLoaded.
	reloadMutex sync.Mutex
	hasLoaded   bool
}

// NewLoader reads this node's rule files. PublishAtStart decides whether invalid ones stop the node.
func NewLoader(store *Store, config LoaderConfig) *Loader {
	l := &Loader{config: config, store: store}
	l.startDefinitions, l.startErr = loadFiles(config.Patterns, store.logger)
	l.loadErr.Store(&l.startErr)
	promauto.With(config.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "panedb_rule_last_reload_successful", Help: "0 if the last reload on this node failed, or if it started with invalid rule files.",
	}, func() float64 {
		if l.GetLoadError() != nil {
			return 0
		}
		return 1
	})
	return l
}

// GetLoadError returns the error of this node's last reload or, if there was none, of its files at the start.
func (l *Loader) GetLoadError() error { return *l.loadErr.Load() }

// HadRulesAtStart reports whether this node's files had any rule, or were invalid, when it started.
func (l *Loader) HadRulesAtStart() bool { return len(l.startDefinitions) > 0 || l.startErr != nil }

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
	case l.lacksFiles(l.store.GetRuleSet()) && len(l.store.GetRuleSet().ListFileRules()) > 0:
		err = ErrInvalidRules.Errorf("no file matches --rules %q; to remove their rules, load a file there that holds \"groups: []\"", listUnmatchedPatterns(l.config.Patterns))
	default:
		loaded := newDocument(definitions, l.config)
		err = l.publish(ctx, &loaded, func(*Set) *Document { return &loaded })
	}
	if l.loadErr.Store(&err); err != nil {
		l.store.logger.Error("Reloading the rule files failed; the running rules stay", "err", err)
	}
	return err
}

// RunReloads reloads the rule files for each signal from reloads, until ctx ends.
func (l *Loader) RunReloads(ctx context.Context, reloads <-chan os.Signal) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-reloads:
			if len(l.config.Patterns) > 0 { // The signal also reloads the runtime configuration.
				_ = l.Reload(ctx) // It logs its error.
			}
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
			return isMatch && !member.IsInNamespace
		})
	})
}

// publish requires reloadMutex. It replaces the rule set unless getReplacement returns nil, and
// records that this node has loaded a document. getReplacement can change loaded.
func (l *Loader) publish(ctx context.Context, loaded *Document, getReplacement func(current *Set) *Document) error {
	ctx, cancel := context.WithTimeout(ctx, PublishTimeout)
	defer cancel()
	if current := l.store.GetRuleSet(); getReplacement(current) != nil {
		if err := l.replaceRuleSet(ctx, loaded, getReplacement); err != nil {
			return err
		}
	} else if current.Digest != loaded.Digest {
		l.store.logger.Warn("This node's rule files differ from the cluster's rule set, which stays; reload this node to replace it")
	}
	err := l.recordLoad(ctx, loaded)
	// A disk that refuses the digest files is not retried.
	l.hasLoaded = l.hasLoaded || err == nil || !l.hasReplicatedRecords()
	return err
}

// replaceRuleSet starts again if another node replaces the rule set meanwhile, so that the rules of that set are ended too.
func (l *Loader) replaceRuleSet(ctx context.Context, loaded *Document, getReplacement func(current *Set) *Document) error {
	for {
		published, err := l.store.documents.SyncDocuments(ctx)
		current := l.store.GetInstalledRuleSet()
		replacement := getReplacement(current.Set)
		if err != nil || replacement == nil {
			return err
		}
		next := l.inheritAlertmanagers(*replacement, current.Set)
		if next.Digest == current.Set.Digest {
			// The proposal of a failed reload can still be in transit, and must not take effect after this one.
			if isFenced, err := l.store.documents.ReplaceDocument(ctx, DocumentKey, current.encoded, current.encoded); err != nil || isFenced {
				return err
			}
			continue
		}
		next.Namespaces, next.Loads = current.Set.Namespaces, l.listLoads(loaded, current.Set)
		encoded, err := l.encodeSuccessor(ctx, next, current.Set, published)
		if err != nil {
			return err
		}
		if isReplaced, err := l.store.documents.ReplaceDocument(ctx, DocumentKey, current.encoded, encoded); err != nil {
			return fmt.Errorf("replicate the rule set: %w", err)
		} else if isReplaced {
			l.store.logger.Info("Loaded the cluster's rules", "rules", len(replacement.Rules), "patterns", l.config.Patterns)
			return nil
		}
	}
}

// encodeSuccessor returns the document that replaces current. next.Rules holds only the rules of the files.
func (l *Loader) encodeSuccessor(ctx context.Context, next Document, current *Set, published topology.Published) ([]byte, error) {
	next.Rules = slices.Concat(next.Rules, next.Namespaces.listDefinitions())
	isStored := func(ended *Rule) bool { // After an error, a later reload removes the rule.
		boundary, err := l.config.GetBoundary(ctx, published, ended)
		return err == nil && boundary >= ended.Recorded.EndTime
	}
	if err := next.prepareToReplace(current, published, l.config.GetClusterTime(), isStored); err != nil {
		return nil, err
	}
	l.trimInitialHistory(ctx, &next, current, published)
	next.continueRestoredHistory(ctx, current)
	return next.encode(), nil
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
