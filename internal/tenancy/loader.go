package tenancy

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"panedb/internal/errid"
	"panedb/internal/syncutil"
	"panedb/internal/tenant/runtimeconfig"
	"panedb/internal/topology"
)

// pollInterval is the time between two reads of the file, as in Mimir.
const pollInterval = 10 * time.Second

// settleDelay is the time between the two equal reads of a changed file.
const settleDelay = time.Second

// readSpacingFactor, times the duration of a read of the file, is the least time until one for PublishChangedFile.
const readSpacingFactor = 20

var errInvalidConfig = errid.Define("invalid-runtime-config", errid.Invalid)

// CheckFile returns an error if s.ConfigFile is invalid, or lacks a token file.
func (s Settings) CheckFile() error {
	_, err := s.readContent(nil)
	return err
}

// readContent returns the content of s.ConfigFile, which is empty if there is none.
func (s Settings) readContent(known runtimeconfig.TokenFiles) (*runtimeconfig.Content, error) {
	if s.ConfigFile == "" {
		return &runtimeconfig.Content{Config: &runtimeconfig.Config{}}, nil
	}
	content, err := runtimeconfig.Read(s.ConfigFile, known)
	if err == nil && content.Config.HasTokens() && !s.HasClusterTokens {
		err = fmt.Errorf("%s has tenants' tokens, which require --read-token-file and --write-token-file; otherwise a client with no token could name any tenant", s.ConfigFile)
	}
	if err != nil {
		return nil, errInvalidConfig.Errorf("--runtime-config: %w", err)
	}
	return content, nil
}

func (s *Service) loadContent() (*runtimeconfig.Content, error) {
	return s.config.readContent(*s.loader.tokenFiles.Load())
}

// loader publishes the node's file whenever that changes.
type loader struct {
	// hasSettings is set if the node has --tenants or --runtime-config, had the latter in its previous run, or is new.
	hasSettings bool
	// isSettled is set once the cluster has had the settings of the start.
	isSettled syncutil.Variable[bool]
	isValid   prometheus.Gauge
	// tokenFiles are those of the last valid read, also in an earlier process.
	tokenFiles atomic.Pointer[runtimeconfig.TokenFiles]
	// savedRecord is record as of the last setRecord.
	savedRecord atomic.Pointer[fileRecord]

	// semaphore guards the fields below.
	semaphore chan struct{}
	record    fileRecord
	// content is that of the last valid read of the process, or nil.
	content *runtimeconfig.Content
	// readAt is the start of the last read of the file that has left nothing to publish.
	readAt       time.Time
	readDuration time.Duration
	polledAt     time.Time
	lastError    string
}

func (l *loader) initialize(config Config) {
	l.isValid = promauto.With(config.Registerer).NewGauge(prometheus.GaugeOpts{
		Name: "panedb_runtime_config_last_reload_successful", Help: "0 if this node's --runtime-config was invalid when it was last read.",
	})
	l.isValid.Set(1)
	l.semaphore, l.record = make(chan struct{}, 1), readRecord(filepath.Join(config.Directory, recordFile))
	l.savedRecord.Store(new(l.record))
	l.tokenFiles.Store(readTokenFiles(filepath.Join(config.Directory, tokenFilesRecord)))
	l.hasSettings = config.IsFirstStart || config.IsRequested || config.ConfigFile != "" || l.record.hash != "" && l.record.hash != noFileHash
}

// Ready returns nil once the node's --tenants and --runtime-config have been applied, or cannot be yet.
func (s *Service) Ready() error {
	if !s.loader.hasSettings || s.loader.isSettled.Get() || !s.hasVersion5() {
		return nil
	}
	return errors.New("the node has not applied --tenants and --runtime-config yet")
}

func (s *Service) publishSettings(ctx context.Context) {
	isSettled := s.loader.isSettled.Get()
	if !s.hasVersion5() || !isSettled && (s.renewLease(ctx) != nil || s.waitForFirstConfig(ctx) != nil) {
		return
	}
	if s.config.IsRequested && !s.isEnabledEverywhere.Load() && s.enableHeader(ctx) != nil {
		return
	}
	err := s.runLoader(ctx, s.pollFile)
	if !isSettled && (err == nil || errors.Is(err, errInvalidConfig)) {
		s.loader.isSettled.Set(true)
	}
}

// pollFile requires the loader's semaphore.
func (s *Service) pollFile(ctx context.Context) error {
	l := &s.loader
	// A read after each publication tells a later edit with that content from a late copy of it; see fileRecord.isOutdated.
	if time.Since(l.polledAt) < pollInterval && !l.polledAt.Before(s.getState().configChangedAt) {
		return nil
	}
	var err error
	if s.config.ConfigFile != "" {
		if err = s.publishFile(ctx, false); err == nil && s.succeedsConfig(ctx, l.content) {
			l.record.isPending = true
			err = s.publishFile(ctx, false)
		}
	} else if l.record.hash != noFileHash {
		s.setRecord(fileRecord{hash: noFileHash, changedAt: s.config.Cluster.GetClusterTime().UnixMilli()})
	}
	if errors.Is(err, errUnavailable) {
		return err
	}
	// After an error, the next poll tries again.
	_ = s.markDeleted(ctx)
	if s.isCheckingListings() {
		_ = s.markUnlisted(ctx, s.GetConfig().ListTokens(), s.config.Cluster.Map().Nodes)
	}
	l.polledAt = time.Now()
	return err
}

func (s *Service) enableHeader(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, documentTimeout)
	defer cancel()
	if !s.getState().isEnabled {
		if err := s.config.Cluster.PutDocument(ctx, enabledDocument, []byte{1}); err != nil {
			return err
		}
		s.config.Logger.Info("The cluster applies the header X-Scope-OrgID from now on")
	}
	return s.confirmEnabled(ctx)
}

// runLoader calls action with the loader's semaphore, within documentTimeout.
func (s *Service) runLoader(ctx context.Context, action func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, documentTimeout)
	defer cancel()
	select {
	case s.loader.semaphore <- struct{}{}:
		defer func() { <-s.loader.semaphore }()
		return action(ctx)
	case <-ctx.Done():
		return errUnavailable.Errorf("the cluster has not confirmed an earlier change of the runtime configuration: %v", ctx.Err())
	}
}

// checkVersion fails if the node has a file that the cluster cannot apply yet.
func (s *Service) checkVersion() error {
	if s.config.ConfigFile != "" && !s.hasVersion5() {
		return errUnavailable.Errorf("--runtime-config does not apply until every node of the cluster is upgraded")
	}
	return nil
}

// Reload makes this node's file, if it has one, the runtime configuration of every node. An invalid file changes nothing.
// A deleted token file gives an error once the rest applies.
func (s *Service) Reload(ctx context.Context) error {
	if err := s.checkVersion(); err != nil || s.config.ConfigFile == "" {
		return err
	}
	var deletionErr error
	err := s.runLoader(ctx, func(ctx context.Context) error {
		err := s.publishFile(ctx, true)
		if err == nil {
			deletionErr = s.describeDeletion()
		}
		return err
	})
	if err != nil {
		return err
	}
	return cmp.Or(s.waitForLeases(ctx), deletionErr)
}

// describeDeletion requires the loader's semaphore, and a valid read.
func (s *Service) describeDeletion() error {
	if err := s.loader.content.DeletionError; err != nil {
		return errInvalidConfig.Errorf("--runtime-config: %s applies, except for a token file; restore that, or remove its key: %w", s.config.ConfigFile, err)
	}
	return nil
}

// PublishChangedFile returns once a change of this node's file that precedes the call is published or outdated.
func (s *Service) PublishChangedFile(ctx context.Context) error {
	if err := s.checkVersion(); err != nil || s.config.ConfigFile == "" {
		return err
	}
	l, calledAt := &s.loader, time.Now()
	return s.runLoader(ctx, func(ctx context.Context) error {
		if l.readAt.After(calledAt) {
			return nil
		}
		syncutil.Sleep(ctx, min(time.Until(l.readAt.Add(readSpacingFactor*l.readDuration)), tickInterval))
		if err := s.publishFile(ctx, false); !errors.Is(err, errInvalidConfig) {
			return err
		}
		return nil
	})
}

// publishFile requires the loader's semaphore. Unless isForced, it publishes only a change, or the cluster's first configuration.
func (s *Service) publishFile(ctx context.Context, isForced bool) (err error) {
	l, startedAt := &s.loader, time.Now()
	defer func() {
		message, problem := "The runtime configuration is invalid; the previous one stays", err
		if err == nil {
			message, problem = "A token file of the runtime configuration is absent or empty", s.describeDeletion()
		}
		if errors.Is(problem, errInvalidConfig) {
			if l.isValid.Set(0); isForced || problem.Error() != l.lastError {
				s.config.Logger.Error(message, "err", problem)
			}
			l.readAt, l.lastError = startedAt, problem.Error()
		} else if l.isValid.Set(1); err == nil {
			l.readAt, l.lastError = startedAt, ""
		}
	}()
	// A node that is removed or cut off proposes nothing. The operator can restore the file while the node waits, so each attempt reads it.
	for isCurrent := false; ; isCurrent = true {
		content, err := s.readFile(ctx, isForced)
		if err != nil {
			return err
		} else if !isForced && !l.record.isPending && s.getState().configDocument != nil {
			return s.unmarkListed(ctx, content.ListedTokens)
		} else if !isCurrent {
			err = s.renewLease(ctx)
		} else if isDone, replaceErr := s.replaceConfig(ctx, content, isForced); isDone {
			return s.unmarkListed(ctx, content.ListedTokens)
		} else {
			err = replaceErr
		}
		if _, kind := errid.From(err); kind == errid.Limit {
			return errInvalidConfig.Errorf("--runtime-config: %v", err)
		} else if err = errors.Join(err, ctx.Err()); err != nil {
			return errUnavailable.Errorf("the cluster has not confirmed the runtime configuration: %v", err)
		}
	}
}

// readFile records a change before it is proposed. So its reversal is a change too, even if the proposal had no known outcome.
func (s *Service) readFile(ctx context.Context, isForced bool) (*runtimeconfig.Content, error) {
	l, startedAt := &s.loader, time.Now()
	content, err := s.loadContent()
	l.readDuration = time.Since(startedAt)
	// A file that is rewritten in place can be valid when it is half written.
	for previous := l.record.hash; err == nil && !isForced && l.content != nil && hashConfig(content.Config) != previous; {
		if previous = hashConfig(content.Config); !syncutil.Sleep(ctx, settleDelay) {
			return nil, errUnavailable.Errorf("--runtime-config keeps changing: %v", ctx.Err())
		}
		content, err = s.loadContent()
	}
	if err != nil {
		return nil, err
	}
	s.recordTokenFiles(content.TokenFiles)
	now := s.config.Cluster.GetClusterTime().UnixMilli()
	if hash := hashConfig(content.Config); hash != l.record.hash {
		isNewNode := l.record.hash == ""
		s.setRecord(fileRecord{hash, now, max(l.record.changedAt, l.record.readAt), !isNewNode, now})
		if current := s.getState(); isNewNode && current.configDocument != nil && hash != hashConfig(current.config) {
			s.config.Logger.Warn("The --runtime-config of this new node differs from the cluster's, which stays while a node has it; a reload applies the file")
		}
	}
	l.record.readAt = now
	if slices.ContainsFunc(decodePublications(s.getState().configDocument), func(p publication) bool { return p.ChangedAt > l.savedRecord.Load().readAt }) {
		s.setRecord(l.record)
	}
	l.content = content
	return content, nil
}

// replaceConfig reports false without an error if another node has changed configDocument meanwhile.
func (s *Service) replaceConfig(ctx context.Context, content *runtimeconfig.Content, isForced bool) (isDone bool, err error) {
	cluster, current, record := s.config.Cluster, s.getState(), s.loader.record
	config, publications, now := content.MergeTokens(current.config), decodePublications(current.configDocument), cluster.GetClusterTime().UnixMilli()
	if isForced {
		record.changedAt = now
	}
	if !isForced && current.configDocument != nil && (!record.isPending || record.isOutdated(publications, now)) {
		if !bytes.Equal(config.Encode(), current.config.Encode()) {
			s.config.Logger.Warn("The cluster has had a later change than that of this node's --runtime-config, and keeps it; a reload applies the file")
		}
	} else {
		published := publishedConfig{Config: config}
		if s.hasVersion6() {
			if last := len(publications) - 1; last >= 0 && publications[last].Hash == record.hash { // Each node can publish one change.
				publications = publications[:last]
			}
			published.Publications = append(publications[max(len(publications)+1-maxPublications, 0):], publication{record.hash, record.changedAt})
		}
		document, _ := json.Marshal(published) // It encodes as config does.
		if isReplaced, err := cluster.ReplaceDocument(ctx, configDocument, current.configDocument, document); !isReplaced {
			return false, err
		}
		s.config.Logger.Info("Loaded the runtime configuration", "tenants", len(config.Overrides))
	}
	if _, err := cluster.SyncDocuments(ctx); err != nil {
		return false, err
	}
	record.isPending = false
	s.setRecord(record)
	return true, nil
}

// setRecord requires the loader's semaphore.
func (s *Service) setRecord(record fileRecord) {
	s.loader.record = record
	s.loader.savedRecord.Store(&record)
	if err := record.write(filepath.Join(s.config.Directory, recordFile), s.hasVersion6()); err != nil {
		s.config.Logger.Warn("Cannot record the hash of --runtime-config", "err", err)
	}
}

func (s *Service) hasVersion6() bool {
	return s.config.Cluster.Map().ClusterVersion >= topology.ClusterVersion6
}
