package node

import (
	"context"
	"net/http"
	"os"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"panedb/internal/api"
	"panedb/internal/tenancy"
	"panedb/internal/tenant"
)

// TenantsPath serves the usage of all tenants.
const TenantsPath = "/api/v1/status/tenants"

// tenantStatus is the reply of api.TenantPath. It has the times of the cluster's status, which a tenant's token cannot read.
type tenantStatus struct {
	tenancy.Usage
	Watermark int64 `json:"watermark"`
	Clock     int64 `json:"clock"`
	// CanReadCluster spares the UI a 401, after which a browser drops the tenant's token.
	CanReadCluster bool `json:"canReadCluster"`
}

// GetTenantSettings completes c.Tenants.
func (c Config) GetTenantSettings() tenancy.Settings {
	settings := c.Tenants
	settings.HasClusterTokens = c.Tokens.Read != nil && c.Tokens.Write != nil
	return settings
}

// validateTenants refuses a bad --runtime-config only if the node has no data. Any other has the cluster's last valid one.
func (c Config) validateTenants() error {
	if entries, _ := os.ReadDir(c.DataDirectory); len(entries) > 0 {
		return nil
	}
	return c.GetTenantSettings().CheckFile()
}

// createTenants precedes the services that apply the tenants' limits.
func (n *Node) createTenants(isFirstStart bool) {
	n.tenants = tenancy.New(tenancy.Config{
		Settings: n.config.GetTenantSettings(), Directory: n.config.DataDirectory, Cluster: n.coordinator, Transport: n.transport, Partitions: n.partitions,
		IsFirstStart: isFirstStart, MeasureSummaries: n.measureSummaries, Logger: n.config.Logger, Registerer: n.registry,
	})
	n.server.SetTenants(n.tenants)
	n.queue.SetWeights(func(id tenant.ID) float64 { return n.tenants.GetLimits(id).QueryWeight })
}

// measureSummaries serves peers too, which can call during the start.
func (n *Node) measureSummaries() map[tenant.ID]int64 {
	sizes := map[tenant.ID]int64{}
	if n.started.Load() {
		for _, status := range n.summaries.ListStatuses() {
			sizes[status.Placement.Summary.Tenant] += status.Bytes
		}
	}
	return sizes
}

// startTenants reloads the runtime configuration for each signal from hangups.
func (n *Node) startTenants(hangups <-chan os.Signal) {
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	tasks.Go(func() { n.tenants.Run(ctx) })
	tasks.Go(func() {
		for {
			select {
			case <-hangups:
				if err := n.tenants.Reload(ctx); err != nil {
					n.config.Logger.Warn("The runtime configuration is not reloaded", "err", err)
				}
			case <-ctx.Done():
				return
			}
		}
	})
	n.addCloser(func() error {
		cancel()
		tasks.Wait()
		return nil
	})
	n.server.HandleData(api.Read, "GET "+api.TenantPath, func(r *http.Request) (any, error) {
		usage := n.tenants.ListUsage(r.Context(), tenant.ListFromContext(r.Context()))[0]
		return tenantStatus{usage, n.coordinator.GuessEpoch().Watermark, n.coordinator.GetClusterTime().UnixMilli(), n.server.CanReadCluster(r)}, nil
	})
	n.server.HandleData(api.ClusterRead, "GET "+TenantsPath, func(r *http.Request) (any, error) {
		ids := tenant.ListFromContext(r.Context())
		if ids == nil {
			ids = n.tenants.ListTenants()
		}
		return n.tenants.ListUsage(r.Context(), ids), nil
	})
}

// handleMetrics leaves out the metrics of tenants if the request names any.
func (n *Node) handleMetrics() {
	tenantRegistry := prometheus.NewRegistry()
	tenantRegistry.MustRegister(n.tenants)
	shared := promhttp.HandlerFor(n.registry, promhttp.HandlerOpts{})
	all := promhttp.HandlerFor(prometheus.Gatherers{n.registry, tenantRegistry, n.rules}, promhttp.HandlerOpts{})
	n.server.Handle(api.ClusterRead, "GET /metrics", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if tenant.ListFromContext(r.Context()) == nil {
			all.ServeHTTP(w, r)
		} else {
			shared.ServeHTTP(w, r)
		}
	}))
}
