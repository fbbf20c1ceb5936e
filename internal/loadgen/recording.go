package loadgen

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"panedb/internal/syncutil"
)

// ruleLoadTimeout is how long after the first query the servers may still lack a recording rule.
const ruleLoadTimeout = 30 * time.Second

var errMissingRule = errors.New("give the servers the alerts.yaml that 'panedb loadgen rules' writes for the same workload flags")

// findRecordingRules sets v.recordedFrom if the servers have every recording rule of the workload.
func (v *verifier) findRecordingRules(ctx context.Context) error {
	if len(v.recordingRules) == 0 || v.recordedFrom != 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, v.config.QueryTimeout)
	defer cancel()
	var body bytes.Buffer
	if _, _, err := v.client.sendRequest(ctx, v.client.pickServer(), http.MethodGet, "/api/v1/rules?type=record", http.Header{}, nil, &body); err != nil {
		return err
	}
	var reply struct {
		Data struct {
			Groups []struct{ Rules []struct{ Name string } }
		}
	}
	if err := json.Unmarshal(body.Bytes(), &reply); err != nil {
		return err
	}
	counts := map[string]int{}
	for _, group := range reply.Data.Groups {
		for _, rule := range group.Rules {
			counts[rule.Name]++
		}
	}
	for _, rule := range v.recordingRules {
		if counts[rule.Record] == 0 {
			return fmt.Errorf("a recording rule of %s is not loaded: %w", rule.Record, errMissingRule)
		}
		counts[rule.Record]--
	}
	v.recordedFrom = time.Now().UnixMilli()
	return nil
}

// waitForRecordingRules aborts a checked run if the servers lack a rule, since the panels that
// read it would be empty and cost nothing.
func (v *verifier) waitForRecordingRules(ctx context.Context) {
	if v.config.CheckCores == 0 {
		return
	}
	deadline := time.Now().Add(ruleLoadTimeout)
	err := v.findRecordingRules(ctx)
	for err != nil && time.Now().Before(deadline) && syncutil.Sleep(ctx, time.Second) {
		err = v.findRecordingRules(ctx)
	}
	switch {
	case errors.Is(err, errMissingRule):
		v.abort(err)
	case err != nil && ctx.Err() == nil:
		v.recorder.addError("rules", fmt.Errorf("queries over recorded names are not checked, because the rules could not be listed: %w", err))
	}
}
