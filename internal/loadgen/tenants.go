package loadgen

import (
	"net/http"
	"regexp"
	"strings"

	"panedb/internal/loadgen/fleet"
	"panedb/internal/tenant"
)

// With Workload.Tenants each member of the fleet is the tenant of its name. The probes' series have no tenant.

var memberMatcher = regexp.MustCompile(`\b` + fleet.MemberLabel + `="([^"]+)"`)

// findQueryTenant returns the member that a query selects, or else the first, unless it reads the probes' series.
func findQueryTenant(text string) string {
	if match := memberMatcher.FindStringSubmatch(text); match != nil {
		return match[1]
	} else if strings.Contains(text, "loadgen_") {
		return ""
	}
	return fleet.FormatMemberName(0)
}

func (c *client) newQueryHeader(text string) http.Header {
	header := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
	if c.hasTenants {
		header.Set(tenant.Header, findQueryTenant(text))
	}
	return header
}

// withTenant returns the protocol for the samples of target.
func (s *sender) withTenant(protocol writeProtocol, target *fleet.Target) writeProtocol {
	if s.config.Tenants > 0 {
		protocol.header = protocol.header.Clone()
		protocol.header.Set(tenant.Header, fleet.FormatMemberName(target.MemberIndex))
	}
	return protocol
}

// findServer returns the simulated Prometheus server that batches the samples of target. Each tenant has its own.
func (s *sender) findServer(target *fleet.Target, isBulk bool) int {
	if s.config.Tenants > 0 {
		return target.MemberIndex
	} else if isBulk {
		return 0
	}
	return target.Sender / s.config.Shard.Count % (len(s.batches) / batchQueues)
}
