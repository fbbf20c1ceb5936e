// Package rules evaluates Prometheus alert and recording rules.
//
// It connects its subpackages for one rule set, and reports the status of the rules of all nodes. Each
// subpackage opens with its contract, and imports only those in later lines:
//
//	alerting, alertviews
//	alertseries
//	recording, condition
//	ruleeval, notifier
//	ruleset, alertstore
package rules

import (
	"context"
	"log/slog"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"panedb/internal/budget"
	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/rpc"
	"panedb/internal/rules/alerting"
	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/alertviews"
	"panedb/internal/rules/recording"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// Config holds the settings and dependencies of a Service.
type Config struct {
	// Tenant defaults to tenant.Anonymous. Any other has no rule files.
	Tenant tenant.ID
	// IsRemoved, GetTenantAlertmanagers and Ledger are those of alerting.Config.
	IsRemoved              func() bool
	GetTenantAlertmanagers func() []string
	Ledger                 *alerting.Ledger

	// Patterns are the globs of this node's rule files (--rules).
	Patterns         []string
	AlertmanagerURLs []string
	// ExternalURL is the base of the links in alerts.
	ExternalURL string
	// ExternalLabels (--external-label) become part of the rule set that this node loads, or else a shared flag.
	ExternalLabels map[string]string
	// Directory is the node's data directory.
	Directory string
	// Fail stops the node if its rule files are invalid and the cluster has no rule set.
	Fail func(error)

	// MemoryLimit is the node's --memory-limit, which bounds its active alerts.
	MemoryLimit int64
	Budget      *budget.Budget

	// GetClusterTime is the base of a firing alert's end. It defaults to time.Now.
	GetClusterTime func() time.Time

	Cluster    ruleeval.Cluster
	StateTable alertstore.Table
	Transport  *rpc.Transport
	Summaries  query.Summaries
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Service runs the rules of one rule set on a node. It is safe for concurrent use.
type Service struct {
	// The recording service supplies the methods for queries, deletions and backups.
	*recording.Service
	alerts       *alerting.Service
	loader       *ruleset.Loader
	transport    *rpc.Transport
	statusMemory *budget.Account
	fail         func(error)
}

// New loads this node's rule files and returns a Service that is not started.
func New(config Config) (s *Service, err error) {
	env := ruleeval.NewEnvironment(ruleeval.Config{
		Tenant: config.Tenant, MemoryLimit: config.MemoryLimit, Budget: config.Budget, GetClusterTime: config.GetClusterTime,
		Cluster: config.Cluster, Summaries: config.Summaries, Logger: config.Logger, Registerer: config.Registerer,
	})
	s = &Service{Service: recording.New(env), transport: config.Transport, fail: config.Fail, statusMemory: config.Budget.NewAccount("alert-lists", budget.ClassRead)}
	s.loader = ruleset.NewLoader(env.Store, ruleset.LoaderConfig{
		Patterns: config.Patterns, AlertmanagerURLs: config.AlertmanagerURLs, ExternalLabels: config.ExternalLabels, Directory: config.Directory,
		GetClusterTime: env.GetClusterTime, GetBoundary: s.GetBoundary, FindLastSampleTimes: env.FindLastSampleTimes, Registerer: config.Registerer,
	})
	s.alerts, err = alerting.New(env, alerting.Config{
		AlertmanagerURLs: config.AlertmanagerURLs, ExternalURL: config.ExternalURL, HadRulesAtStart: s.loader.HadRulesAtStart(),
		Recordings: s.Service, ListRunningRestores: s.ListRunningRestores, Transport: config.Transport, StateTable: config.StateTable,
		IsRemoved: config.IsRemoved, GetTenantAlertmanagers: config.GetTenantAlertmanagers, Ledger: config.Ledger,
	})
	return s, err
}

// Start begins to evaluate rules with Engine, and to save their output with Appender.
func (s *Service) Start() {
	s.transport.Handle(ruleeval.QualifyKey(s.Config.Tenant, statusMethod), s.handleStatus)
	s.transport.Handle(ruleeval.QualifyKey(s.Config.Tenant, alerting.WrittenStepsMethod), s.alerts.HandleWrittenSteps)
	s.alerts.Start()
	s.StartRecording()
	s.StartLoops(s.runOwnerWatch)
}

// StartLoader publishes the rule files, and reloads them for each signal from reloads.
func (s *Service) StartLoader(reloads <-chan os.Signal) {
	s.StartLoops(s.publishAtStart, s.loader.RunFlagPublisher, s.loader.RunCommonFilesPublisher, func(ctx context.Context) { s.loader.RunReloads(ctx, reloads) })
}

// UpdateNamespaces is ruleset.Loader.UpdateNamespaces.
func (s *Service) UpdateNamespaces(ctx context.Context, change func(ruleset.Namespaces) error, checkSize func(currentBytes, nextBytes int) error) error {
	return s.loader.UpdateNamespaces(ctx, change, checkSize)
}

// GetViews returns the views of the recording rules and of the series of alerts.
func (s *Service) GetViews() alertviews.Views {
	return alertviews.Views{Views: s.Service.GetViews(), Environment: s.Environment}
}

// DescribeCoverage is query.Config.DescribeCoverage.
func (s *Service) DescribeCoverage(ctx context.Context, published topology.Published, text string, steps matrix.Steps) (warnings, infos []string, err error) {
	return s.alerts.DescribeCoverage(ctx, published, text, steps)
}

func (s *Service) publishAtStart(ctx context.Context) {
	if err := s.loader.PublishAtStart(ctx); err != nil {
		s.fail(err)
	}
}

// Ready is ruleset.Loader.Ready.
func (s *Service) Ready() error { return s.loader.Ready() }

// Reload makes this node's rule files the rule set of the cluster. After an error the running rules stay.
func (s *Service) Reload(ctx context.Context) error { return s.loader.Reload(ctx) }

// Close stops the Service. It resolves no alert: another node takes the rules over.
func (s *Service) Close() {
	s.Stop()
	s.Tasks.Wait()
	s.alerts.Close()
}
