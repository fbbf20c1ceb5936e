package backup

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"go.yaml.in/yaml/v3"

	"panedb/internal/errid"
	"panedb/internal/rules/ruleset"
)

const rulerPath = "/prometheus/config/v1/rules"

// ErrRulesOmitted reports rule groups or recorded points of a backup that the cluster lacks after its restore.
var ErrRulesOmitted = errid.Define("restore-rules-omitted", errid.Invalid)

// checkGroups follows beginRestore. It returns ErrRulesOmitted unless the tenant has every group of the backup's ruler API.
func (r *sampleRun) checkGroups(ctx context.Context) error {
	if len(r.request.Source.Namespaces) == 0 {
		return nil
	}
	var current ruleset.Namespaces
	reply, err := r.send(ctx, http.MethodGet, rulerPath, nil, nil)
	if _, kind := errid.From(err); err == nil {
		err = yaml.Unmarshal(reply, &current)
	} else if kind == errid.NotFound {
		err = nil
	}
	if err != nil {
		return fmt.Errorf("read the rule groups of tenant %q: %w", r.getTenantName(), err)
	}
	var names []string
	for namespace, group := range r.request.Source.Namespaces.ListGroups() {
		if !current.HasEqualGroup(namespace, group) {
			names = append(names, fmt.Sprintf("%q in namespace %q", group.Name, namespace))
		}
	}
	if len(names) == 0 {
		return nil
	}
	return ErrRulesOmitted.Errorf("tenant %q keeps its own version of these rule groups, and not the backup's: %.2000s", r.getTenantName(), strings.Join(names, ", "))
}
