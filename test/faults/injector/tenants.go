package injector

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"panedb/internal/api"
	"panedb/internal/topology"
	"panedb/test/faults/history"
	"panedb/test/faults/workload"
)

// lastTenant is the number of named tenants in a combined run.
const lastTenant history.Tenant = 2

// startTenants upgrades the cluster if there is a next executable, enables tenants, and returns when the
// history of each is loaded.
func (i *injector) startTenants() error {
	if i.config.NextExecutable != "" {
		i.load.Recorder.RecordNote("upgrade")
		if err := i.restartEach(); err != nil {
			return err
		}
	}
	i.load.Recorder.RecordNote("enable tenants")
	if err := i.enableTenants(); err != nil {
		return err
	}
	isLoaded := make(chan bool, 2*lastTenant)
	for tenant := history.Tenant(1); tenant <= lastTenant; tenant++ {
		recordPath := filepath.Join(i.config.Directory, "record-"+tenant.GetName()+".jsonl.zst")
		load, err := i.load.OpenTenant(i.ctx, tenant, recordPath, i.config.getReceiverAddress(tenant))
		if err != nil {
			return err
		}
		i.loads = append(i.loads, load)
		i.tenantLoads.Go(func() {
			load.Drive(i.ctx, func(*workload.Workload) { isLoaded <- true; <-i.faultsEnded })
			isLoaded <- false
		})
	}
	for range lastTenant {
		if !<-isLoaded {
			return errors.New("the history of a tenant was not loaded")
		}
	}
	return nil
}

// enableTenants restarts one node with --tenants and a runtime configuration, which is enough for the cluster.
func (i *injector) enableTenants() error {
	overrides := []byte("overrides:\n")
	for tenant := history.Tenant(1); tenant <= lastTenant; tenant++ {
		overrides = fmt.Appendf(overrides, "  %s: {ruler_alertmanager_client_config: {alertmanager_url: 'http://%s'}}\n", tenant.GetName(), i.config.getReceiverAddress(tenant))
	}
	member, path := i.pickMember(), filepath.Join(i.config.Directory, "runtime-config.yaml")
	err := errors.Join(os.WriteFile(path, overrides, 0o644), i.waitUntil(func(context.Context) error {
		status, err := i.getStatus()
		if status.ClusterVersion < topology.ClusterVersion5 {
			return errors.Join(err, fmt.Errorf("cluster version %d, expected at least %d", status.ClusterVersion, topology.ClusterVersion5))
		}
		return nil
	}))
	if err != nil {
		return err
	}
	i.stopNodes(syscall.SIGTERM, member)
	err = member.editOptions(func(options map[string]any) { options["tenants"], options["runtime-config"] = true, path })
	if err := errors.Join(err, i.healFaults()); err != nil {
		return err
	}
	// Every node must now apply the header, or the first writes of the tenants show in the record of anonymous.
	return i.waitUntil(func(ctx context.Context) error {
		return api.Client{URL: member.URL, Tenant: lastTenant.GetName(), HTTP: adminHTTPClient}.CheckTenant(ctx)
	})
}
