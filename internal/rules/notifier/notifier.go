package notifier

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"
	"unique"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/rules/ruleset"
	"panedb/internal/serieskey"
)

// DispatchInterval is the longest time between two calls of Dispatch.
const DispatchInterval = 5 * time.Second

// Annotator returns the annotations of an alert of a rule.
type Annotator func(*ruleset.Rule, *Alert) labels.Labels

// Config holds the settings and dependencies of a Notifier.
type Config struct {
	// AlertmanagerURLs defaults to the result of GetSharedAlertmanagers.
	AlertmanagerURLs []string
	// GetTenantAlertmanagers may be nil. Unless its result is empty, that replaces AlertmanagerURLs.
	GetTenantAlertmanagers func() []string
	// Tenant, unless it is empty, is named in each request and link.
	Tenant string
	// ExternalURL is the base of the links in alerts.
	ExternalURL string
	// AlertBudget is the number of active alerts that the node has memory for.
	AlertBudget int
	// LimitChanges and LimitEnds divide the limits of MeasureChanges and TrimEnds among the Notifiers of the node.
	LimitChanges, LimitEnds LimitTenant
	// MaxStartDelay is the age up to which a start is sent with its true time. It defaults to 25 s.
	MaxStartDelay time.Duration

	GetRuleSet func() *ruleset.Set
	// These are the methods GetAlertmanagerURLs and GetExternalLabels of ruleset.Store.
	GetSharedAlertmanagers func() []string
	GetExternalLabels      func() map[string]string
	// GetClock schedules resends. GetClusterTime is the present time in a request.
	GetClock, GetClusterTime func() time.Time
	GetWatermark             func() int64
	// NewAnnotator returns the Annotator of one request, which truncates each annotation to at most maxBytes.
	NewAnnotator func(ctx context.Context, maxBytes int) Annotator
	// CheckClaims precedes each request, and retires those of its sources whose rules another node has taken over.
	CheckClaims func(context.Context, []Source)

	// HTTPClient is the result of NewHTTPClient.
	HTTPClient *http.Client
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Notifier sends the alerts of one node's rules of one rule set. It is safe for concurrent use.
type Notifier struct {
	config              Config
	ctx                 context.Context
	stop                context.CancelFunc
	tasks               sync.WaitGroup
	notifications       *prometheus.CounterVec
	queuedNotifications *prometheus.GaugeVec

	mutex sync.Mutex
	// outboxes is keyed by the ID of the rule. Once isShared is set, the map is immutable.
	outboxes map[string]*Outbox
	isShared bool
	// senders holds one sender for each of addresses, by name. Each map is immutable.
	senders   map[string]*sender
	addresses []string
}

// New returns a Notifier that sends until ctx ends or Close is called.
func New(ctx context.Context, config Config) *Notifier {
	config.MaxStartDelay = cmp.Or(config.MaxStartDelay, defaultMaxStartDelay)
	n, factory := &Notifier{config: config, outboxes: map[string]*Outbox{}}, promauto.With(config.Registerer)
	n.ctx, n.stop = context.WithCancel(ctx)
	n.notifications = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "panedb_alert_notifications_total", Help: "Alerts for Alertmanager, by outcome: sent, retried, refused, expired or dropped.",
	}, []string{"alertmanager", "outcome"})
	n.queuedNotifications = factory.NewGaugeVec(prometheus.GaugeOpts{
		Name: "panedb_alert_notifications_queued", Help: "Alerts that wait to be sent.",
	}, []string{"alertmanager"})
	return n
}

// Close stops all requests. It resolves no alert.
func (n *Notifier) Close() {
	n.stop()
	n.tasks.Wait()
	n.config.HTTPClient.CloseIdleConnections()
}

// GetExternalLabels returns those of the cluster.
func (n *Notifier) GetExternalLabels() LabelSet {
	return unique.Make(labels.FromMap(n.config.GetExternalLabels()))
}

// AddOutbox replaces any earlier outbox of the rule. The notifier uses it until its Source is retired.
func (n *Notifier) AddOutbox(added *Outbox) {
	n.changeOutboxes(func() { n.outboxes[added.config.RuleID] = added })
}

func (n *Notifier) changeOutboxes(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isShared {
		n.outboxes, n.isShared = maps.Clone(n.outboxes), false
	}
	change()
}

func (n *Notifier) listOutboxes() map[string]*Outbox {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isShared = true
	return n.outboxes
}

// findOutbox returns nil if this node does not evaluate the rule.
func (n *Notifier) findOutbox(ruleID string) *Outbox {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.outboxes[ruleID]
}

// updateSenders starts a sender for each new Alertmanager, and stops those of the removed ones.
func (n *Notifier) updateSenders() map[string]*sender {
	var addresses []string
	if n.config.GetTenantAlertmanagers != nil {
		addresses = n.config.GetTenantAlertmanagers()
	}
	if len(addresses) == 0 {
		addresses = n.config.AlertmanagerURLs
	}
	if len(addresses) == 0 {
		addresses = n.config.GetSharedAlertmanagers()
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if slices.Equal(addresses, n.addresses) {
		return n.senders
	}
	senders := map[string]*sender{}
	for _, address := range addresses {
		endpoint, err := parseEndpoint(address)
		if err != nil {
			continue // A node validates its flags when it starts.
		}
		name := endpoint.Redacted()
		if senders[name] = cmp.Or(senders[name], n.senders[name]); senders[name] == nil {
			senders[name] = n.startSender(endpoint)
		}
		senders[name].endpoint.Store(endpoint) // Its password may have changed.
	}
	for name, previous := range n.senders {
		if senders[name] == nil {
			previous.stop()
			n.queuedNotifications.DeleteLabelValues(name)
		}
	}
	n.senders, n.addresses = senders, addresses
	return senders
}

// Dispatch starts to send the released changes and the resends that are due. It does not wait for requests. Calls must not overlap.
func (n *Notifier) Dispatch() {
	senders, backlog, now := n.updateSenders(), n.MeasureChanges(), n.config.GetClock()
	for ruleID, outbox := range n.listOutboxes() {
		if progress := outbox.config.Source.GetProgress(); progress.canSend() {
			for _, pending := range outbox.prepareDeliveries(senders, backlog, n.getEventTime(progress), now) {
				pending.sender.enqueue(pending)
			}
		} else if progress.IsRetired {
			n.changeOutboxes(func() {
				if n.outboxes[ruleID] == outbox {
					delete(n.outboxes, ruleID)
				}
			})
		}
	}
}

// getEventTime returns the time by which the ends of a rule expire. A removed rule has no further steps.
func (n *Notifier) getEventTime(progress Progress) int64 {
	if progress.Rule.Until != 0 {
		return n.config.GetWatermark() - progress.Rule.QueryOffset.Milliseconds()
	}
	return progress.EvaluatedAt
}

func (o *Outbox) prepareDeliveries(senders map[string]*sender, backlog Backlog, eventTime int64, now time.Time) []*delivery {
	var firingKeys []serieskey.Hash
	isResendDue := o.isResendDue(now)
	if isResendDue && len(senders) > 0 {
		firingKeys = o.config.Source.ListFiringKeys()
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.setSenders(senders)
	o.trimChanges(backlog, now)
	if isResendDue {
		o.startResend(firingKeys, eventTime, now)
	}
	return slices.Collect(maps.Values(o.deliveries))
}

// AlertmanagerStatus describes the delivery to one Alertmanager.
type AlertmanagerStatus struct {
	// QueuedCount is the number of alerts that Dispatch has seen, and that have yet to be sent.
	QueuedCount int
	// IsFailing reports that the last request got no answer, or one that asks for a retry.
	IsFailing bool
}

// UpdateStatus sets the gauges, and returns the status of each Alertmanager by the URL of its alerts, without a password.
func (n *Notifier) UpdateStatus() map[string]AlertmanagerStatus {
	statuses := map[string]AlertmanagerStatus{}
	for name, target := range n.updateSenders() {
		status := AlertmanagerStatus{IsFailing: target.isFailing.Load()}
		for _, outbox := range n.listOutboxes() {
			outbox.mutex.Lock()
			pending := outbox.deliveries[target]
			outbox.mutex.Unlock()
			if pending != nil && outbox.config.Source.GetProgress().canSend() {
				changeCount, resendCount := pending.countUnsent()
				status.QueuedCount += changeCount + resendCount
			}
		}
		statuses[name] = status
		n.queuedNotifications.WithLabelValues(name).Set(float64(status.QueuedCount))
	}
	return statuses
}
