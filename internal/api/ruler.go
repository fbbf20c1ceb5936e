package api

import (
	"context"
	"io"
	"net/http"

	"panedb/internal/rules/ruler"
	"panedb/internal/rules/ruleset"
	"panedb/internal/tenant"
)

// RulerPath is that of Mimir's ruler API, without the prefix /prometheus.
const RulerPath = "/config/v1/rules"

// Ruler stores the rule groups of the tenant of each context. *ruler.Ruler implements it.
type Ruler interface {
	GetNamespaces(context.Context) (ruleset.Namespaces, error)
	PutGroup(ctx context.Context, namespace string, content []byte) error
	DeleteGroups(ctx context.Context, namespace, name string) error
}

// HandleRuler adds the ruler API.
func (s *Server) HandleRuler(service Ruler) {
	const namespacePath, groupPath = RulerPath + "/{namespace}", RulerPath + "/{namespace}/{group}"
	for _, path := range []string{RulerPath, namespacePath, groupPath} {
		s.handleForm(ReadConfiguration, "GET "+path, func(e exchange) error { return e.writeRuleGroups(service) })
	}
	s.handleRuleChange("POST "+namespacePath, func(e exchange) error {
		// The body is no form, whatever Content-Type says.
		var content []byte
		err := e.receiveBody(func() (err error) {
			content, err = io.ReadAll(io.LimitReader(reservingReader{e.request.Body, e.memory}, ruleset.MaxGroupBytes+1))
			return err
		})
		if err == nil {
			err = e.memory.Grow(ruleset.EstimateParseBytes(content))
		}
		if err == nil {
			err = tenant.ConfirmAccess(e.request.Context())
		}
		if err != nil {
			return err
		}
		return service.PutGroup(e.request.Context(), e.request.PathValue("namespace"), content)
	})
	for _, path := range []string{namespacePath, groupPath} {
		s.handleRuleChange("DELETE "+path, func(e exchange) error {
			return service.DeleteGroups(e.request.Context(), e.request.PathValue("namespace"), e.request.PathValue("group"))
		})
	}
}

func (s *Server) handleRuleChange(pattern string, change func(exchange) error) {
	s.Handle(Configure, pattern, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		e := exchange{w, r, s.memory.NewReservation()}
		defer e.memory.Close()
		r.Form = r.URL.Query()
		err := checkRestrictable(r)
		if err == nil {
			err = change(e)
		}
		if err != nil {
			s.WriteError(w, err)
		} else {
			writeJSON(w, http.StatusAccepted, []byte(`{"status":"success","data":null,"errorType":"","error":""}`))
		}
	}))
}

// writeRuleGroups answers with one group, or with the groups of one or all namespaces, by namespace.
func (e exchange) writeRuleGroups(service Ruler) error {
	namespaces, err := service.GetNamespaces(e.request.Context())
	if err != nil {
		return err
	}
	selected := ruleset.Namespaces{}
	encode := selected.Encode
	if namespace, name := e.request.PathValue("namespace"), e.request.PathValue("group"); name != "" {
		group, err := ruler.FindGroup(namespaces, namespace, name)
		if encode = group.Encode; err != nil {
			return err
		}
	} else {
		for candidate, groups := range namespaces {
			if namespace == "" || candidate == namespace {
				selected[candidate] = groups
			}
		}
	}
	body, err := encode(e.memory)
	if err == nil {
		e.response.Header().Set("Content-Type", "application/yaml")
		e.response.Header().Set("X-Content-Type-Options", "nosniff")
		_ = writeBody(e.response, body)
	}
	return err
}
