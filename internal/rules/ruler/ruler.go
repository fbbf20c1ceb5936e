// Package ruler runs the rules of all tenants on a node.
//
// Each tenant has a rules.Service of its own, with its own documents, peer methods, caches, goroutines and
// Alertmanagers. That of a tenant other than tenant.Anonymous starts once the tenant has a rule set, so
// a tenant without one costs a lookup of that document in each query. The methods of a Ruler act on the tenant of their context.
package ruler

import (
	"cmp"
	"context"
	"os"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"golang.org/x/time/rate"

	"panedb/internal/query"
	"panedb/internal/rules"
	"panedb/internal/rules/alerting"
	"panedb/internal/rules/recording"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/tenant"
	"panedb/internal/tenant/runtimeconfig"
)

// Tenants is the part of tenancy.Service that a Ruler uses.
type Tenants interface {
	ListTenants() []tenant.ID
	RegisterTenant(context.Context, tenant.ID) error
	GetConfig() *runtimeconfig.Config
}

// Config holds the settings and dependencies of a Ruler.
type Config struct {
	// Config is that of tenant.Anonymous. The others get none of its files, Alertmanagers and external labels.
	rules.Config
	Tenants Tenants
	// Watch is shared by all tenants.
	Watch *recording.Watch
	// EraseTiles, unless it is nil, is that of recording.Service.
	EraseTiles func(id tenant.ID, minEpoch uint64)
	// CoreCount is the number of the node's evaluation workers.
	CoreCount int
}

// Writer is implemented by *ingest.Service.
type Writer interface {
	ruleeval.Appender
	recording.Deleter
}

// Ruler is safe for concurrent use.
type Ruler struct {
	config    Config
	anonymous *member
	ledger    alerting.Ledger
	pending   pendingGrowth
	members   sync.Map // tenant.ID to *member

	// mutex guards the next fields, and serializes the additions to members.
	mutex     sync.Mutex
	engine    *query.Engine
	writer    Writer
	isRunning bool
	// running holds the members that have started, tenant.Anonymous first. It only grows.
	running []*member
}

// member is the rules of one tenant.
type member struct {
	*rules.Service
	// registry is apart from the node's, which any tenant may see.
	registry *prometheus.Registry
	meter    readMeter
	// updateSlot serializes this node's changes of the namespaces.
	updateSlot chan struct{}
	// updateBytes paces them by the size of the rule set.
	updateBytes *rate.Limiter
	// isStarted is guarded by Ruler.mutex.
	isStarted bool
}

// New loads this node's rule files. Call Connect and Start next.
func New(config Config) (r *Ruler, err error) {
	r = &Ruler{config: config, pending: pendingGrowth{byTenant: map[tenant.ID]int64{}}}
	if r.anonymous, err = r.newMember(tenant.Anonymous); err == nil {
		r.members.Store(tenant.Anonymous, r.anonymous)
	}
	return r, err
}

func (r *Ruler) newMember(id tenant.ID) (m *member, err error) {
	m = &member{registry: prometheus.NewRegistry(), updateSlot: make(chan struct{}, 1), updateBytes: rate.NewLimiter(updateBytesPerSecond, updateBurstBytes)}
	config := r.config.Config
	config.Tenant, config.Ledger, config.Registerer = id, &r.ledger, m.registry
	config.GetTenantAlertmanagers = func() []string { return r.config.Tenants.GetConfig().Get(id).AlertmanagerURLs }
	if id != tenant.Anonymous {
		config.Patterns, config.AlertmanagerURLs, config.ExternalLabels = nil, nil, nil
		config.Registerer = prometheus.WrapRegistererWith(prometheus.Labels{"tenant": id.String()}, m.registry)
	}
	m.meter = newReadMeter(id, r.newQuota(id, m), config.Registerer)
	config.Summaries = meteredSummaries{config.Summaries, m.meter}
	if m.Service, err = rules.New(config); err == nil {
		m.Watch, m.GetTenantService = r.config.Watch, func(other tenant.ID) *recording.Service { return r.getMember(other).Service.Service }
		if r.config.EraseTiles != nil {
			m.EraseTiles = r.config.EraseTiles
		}
	}
	return m, err
}

// Connect supplies the read and write paths, which are created later because queries read recorded points.
func (r *Ruler) Connect(engine *query.Engine, writer Writer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.engine, r.writer = engine, writer
	for _, found := range r.members.Range {
		r.connectMember(found.(*member))
	}
}

// connectMember requires the mutex.
func (r *Ruler) connectMember(m *member) {
	if r.engine != nil {
		m.Engine = meteredEngine{r.engine.ForTenant(m.Config.Tenant), m.meter}
		m.Appender, m.Deleter = r.writer, r.writer
	}
}

// Start evaluates the rules of all tenants. It reloads the rule files for each signal from reloads.
func (r *Ruler) Start(reloads <-chan os.Signal) {
	r.mutex.Lock()
	r.isRunning = true
	r.mutex.Unlock()
	r.startMember(r.anonymous)
	r.anonymous.StartLoader(reloads)
	r.anonymous.StartLoops(r.startNewTenants)
}

func (r *Ruler) startMember(m *member) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRunning && !m.isStarted {
		m.isStarted, r.running = true, append(r.running, m)
		m.Start()
	}
}

// startNewTenants starts each tenant that has a rule set, until ctx ends.
func (r *Ruler) startNewTenants(ctx context.Context) {
	for {
		_, changed := r.config.Cluster.GetDocument(ruleset.DocumentKey)
		for _, id := range r.config.Tenants.ListTenants() {
			if m := r.findMember(id); m != nil {
				r.startMember(m)
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (r *Ruler) listRunning() []*member {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.running
}

// Close stops all rules. It resolves no alert: other nodes take the rules over.
func (r *Ruler) Close() error {
	r.mutex.Lock()
	r.isRunning = false
	r.mutex.Unlock()
	var closing sync.WaitGroup
	for _, found := range r.members.Range {
		closing.Go(found.(*member).Close)
	}
	closing.Wait()
	return nil
}

// findMember returns nil for another tenant than tenant.Anonymous that has no rule set.
func (r *Ruler) findMember(id tenant.ID) *member {
	if id == tenant.Anonymous {
		return r.anonymous
	} else if document, _ := r.config.Cluster.GetDocument(ruleeval.QualifyKey(id, ruleset.DocumentKey)); document == nil {
		return nil
	}
	return r.getMember(id)
}

// getMember creates the member of a tenant, which stays until Close, but does not start it.
func (r *Ruler) getMember(id tenant.ID) *member {
	if found, exists := r.members.Load(id); exists {
		return found.(*member)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if found, exists := r.members.Load(id); exists {
		return found.(*member)
	}
	m, _ := r.newMember(id) // New has accepted the same settings.
	r.connectMember(m)
	r.members.Store(id, m)
	return m
}

// getTenant returns tenant.Anonymous for a context without tenants. It panics for several.
func getTenant(ctx context.Context) tenant.ID {
	if len(tenant.ListFromContext(ctx)) > 1 {
		panic(tenant.ErrMissing)
	}
	return cmp.Or(tenant.FromContext(ctx), tenant.Anonymous)
}

// Ready is rules.Service.Ready for the rule files, which are those of tenant.Anonymous.
func (r *Ruler) Ready() error { return r.anonymous.Ready() }

// Reload makes this node's rule files those of tenant.Anonymous. After an error the running rules stay.
func (r *Ruler) Reload(ctx context.Context) error { return r.anonymous.Reload(ctx) }

// findCurrentMember is findMember with the documents of the newest epoch. It starts the member.
func (r *Ruler) findCurrentMember(ctx context.Context) (m *member, err error) {
	if m = r.findMember(getTenant(ctx)); m == nil {
		err = r.anonymous.ConfirmRuleSet(ctx)
		m = r.findMember(getTenant(ctx))
	}
	if m == nil {
		return nil, err
	}
	r.startMember(m)
	return m, nil
}

// ListRules is rules.Service.ListRules.
func (r *Ruler) ListRules(ctx context.Context, filter rules.Filter) (rules.RuleList, error) {
	m, err := r.findCurrentMember(ctx)
	if m == nil {
		return rules.RuleList{Groups: []rules.GroupStatus{}}, err
	}
	return m.ListRules(ctx, filter)
}

// ListAlerts is rules.Service.ListAlerts.
func (r *Ruler) ListAlerts(ctx context.Context) ([]rules.Alert, error) {
	m, err := r.findCurrentMember(ctx)
	if m == nil {
		return []rules.Alert{}, err
	}
	return m.ListAlerts(ctx)
}

// Gather implements prometheus.Gatherer, for all tenants.
func (r *Ruler) Gather() ([]*dto.MetricFamily, error) {
	var gatherers prometheus.Gatherers
	for _, m := range r.listRunning() {
		gatherers = append(gatherers, m.registry)
	}
	return gatherers.Gather()
}
