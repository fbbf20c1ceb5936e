package tenancy

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"panedb/internal/disk"
	"panedb/internal/errid"
	"panedb/internal/tenant/runtimeconfig"
)

// pollInterval is the time between two reads of the file, as in Mimir.
const pollInterval = 10 * time.Second

// publishedHashFile holds the hash of what this node has last published. Without it, a node
// that restarts with an unchanged file would undo a reload through another node.
const publishedHashFile = "runtime-config-hash"

var errInvalidConfig = errid.Define("invalid-runtime-config", errid.Invalid)

// LoadConfig returns the content of s.ConfigFile, which is empty if there is none.
func (s Settings) LoadConfig() (*runtimeconfig.Config, error) {
	if s.ConfigFile == "" {
		return &runtimeconfig.Config{}, nil
	}
	config, err := runtimeconfig.Load(s.ConfigFile)
	if err == nil && config.HasTokens() && !s.HasClusterTokens {
		err = fmt.Errorf("%s has tenants' tokens, which require --read-token-file and --write-token-file; otherwise a client with no token could name any tenant", s.ConfigFile)
	}
	if err != nil {
		return nil, errInvalidConfig.Errorf("--runtime-config: %w", err)
	}
	return config, nil
}

// loader publishes the node's file whenever that changes.
type loader struct {
	// initial is the file at the start, or empty.
	initial *runtimeconfig.Config
	// isSettled is set once the cluster has had the settings of the start.
	isSettled atomic.Bool
	isValid   prometheus.Gauge

	mutex     sync.Mutex
	loadedAt  time.Time
	lastError string
}

func (l *loader) initialize(config Config) {
	l.isValid = promauto.With(config.Registerer).NewGauge(prometheus.GaugeOpts{
		Name: "panedb_runtime_config_last_reload_successful", Help: "0 if this node's --runtime-config was invalid when it was last read.",
	})
	l.isValid.Set(1)
	var err error
	if l.initial, err = config.LoadConfig(); err != nil { // publishSettings reports it.
		l.initial = &runtimeconfig.Config{}
	}
}

// Ready returns nil once the node's --tenants and --runtime-config have been applied, or cannot be yet.
func (s *Service) Ready() error {
	if s.loader.isSettled.Load() || !s.hasVersion5() || s.config.ConfigFile == "" && !s.config.IsRequested {
		return nil
	}
	return errors.New("the node has not applied --tenants and --runtime-config yet")
}

func (s *Service) publishSettings(ctx context.Context) {
	if !s.hasVersion5() || s.Synchronize(ctx) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, documentTimeout)
	defer cancel()
	if s.config.IsRequested && !s.getState().isEnabled {
		if s.putDocument(ctx, enabledDocument, []byte{1}) != nil {
			return
		}
		s.config.Logger.Info("The cluster applies the header X-Scope-OrgID from now on")
	}
	if err := s.publishFile(ctx, false); err == nil || errors.Is(err, errInvalidConfig) {
		s.loader.isSettled.Store(true)
	}
}

// putDocument also waits for an epoch, with which the other nodes get the document.
func (s *Service) putDocument(ctx context.Context, key string, value []byte) error {
	err := s.config.Cluster.PutDocument(ctx, key, value)
	if err == nil {
		_, err = s.config.Cluster.SyncDocuments(ctx)
	}
	return err
}

// Reload makes this node's file, if it has one, the runtime configuration of the cluster. An invalid file changes nothing.
func (s *Service) Reload(ctx context.Context) error {
	if s.config.ConfigFile != "" && !s.hasVersion5() {
		return errUnavailable.Errorf("--runtime-config cannot be reloaded until every node of the cluster is upgraded")
	}
	ctx, cancel := context.WithTimeout(ctx, documentTimeout)
	defer cancel()
	return s.publishFile(ctx, true)
}

// publishFile does nothing, unless isForced, if the file was read within pollInterval or has not changed.
func (s *Service) publishFile(ctx context.Context, isForced bool) error {
	l := &s.loader
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if s.config.ConfigFile == "" || !isForced && time.Since(l.loadedAt) < pollInterval {
		return nil
	}
	config, err := s.config.LoadConfig()
	if err != nil {
		if l.isValid.Set(0); isForced || err.Error() != l.lastError {
			s.config.Logger.Error("The runtime configuration is invalid; the previous one stays", "err", err)
		}
		l.loadedAt, l.lastError = time.Now(), err.Error()
		return err
	}
	l.isValid.Set(1)
	document, hashPath := config.Encode(), filepath.Join(s.config.Directory, publishedHashFile)
	hash := fmt.Appendf(nil, "%x\n", sha256.Sum256(document))
	publishedHash, _ := os.ReadFile(hashPath) // A missing file stands for a change.
	if isForced || string(hash) != string(publishedHash) || s.getState().configDocument == nil {
		if err := s.putDocument(ctx, configDocument, document); err != nil {
			return errUnavailable.Errorf("the cluster has not confirmed the runtime configuration: %v", err)
		} else if err := disk.ReplaceFile(hashPath, hash, 0o600); err != nil {
			s.config.Logger.Warn("Cannot record the published runtime configuration", "err", err)
		}
		s.config.Logger.Info("Loaded the runtime configuration", "tenants", len(config.Overrides))
	}
	l.loadedAt, l.lastError = time.Now(), ""
	return nil
}
