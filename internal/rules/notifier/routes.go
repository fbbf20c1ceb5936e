package notifier

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/url"
	"time"

	routelabels "github.com/prometheus/alertmanager/pkg/labels"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"go.yaml.in/yaml/v3"
)

// route is a node of Alertmanager's routing tree.
type route struct {
	GroupWait     *model.Duration   `yaml:"group_wait"`
	GroupInterval model.Duration    `yaml:"group_interval"`
	Match         map[string]string `yaml:"match"`
	MatchRE       map[string]string `yaml:"match_re"`
	Matchers      []string          `yaml:"matchers"`
	Continue      bool              `yaml:"continue"`
	Routes        []route           `yaml:"routes"`

	// parsed holds all three kinds of matchers. hasUnknownMatcher reports one that it lacks, so the route may or may not take an alert.
	parsed            routelabels.Matchers
	hasUnknownMatcher bool
}

// groupTiming is the shortest and the longest group_wait, and the longest group_interval, of the routes of an alert, in milliseconds.
type groupTiming struct{ wait, maxWait, interval int64 }

const defaultGroupWait, defaultGroupInterval = model.Duration(30 * time.Second), model.Duration(5 * time.Minute)

// maxStatusBytes bounds the reply with Alertmanager's configuration.
const maxStatusBytes = 8 << 20

// alertmanagerStatus is a part of the status of Alertmanager's API version 2.
type alertmanagerStatus struct {
	Config    struct{ Original string }
	StartedAt time.Time `json:"uptime"`
}

func (s *sender) readStatus(ctx context.Context) (status alertmanagerStatus, _ error) {
	err := s.readReply(ctx, url.URL{Path: "status"}, func(body io.Reader) error {
		return json.NewDecoder(io.LimitReader(body, maxStatusBytes)).Decode(&status)
	})
	return status, err
}

// readRootRoute returns the zero route, which has Alertmanager's defaults, if that does not show its configuration.
func (s *sender) readRootRoute(ctx context.Context) *route {
	var config struct{ Route route }
	status, _ := s.readStatus(ctx)
	_ = yaml.Unmarshal([]byte(status.Config.Original), &config)
	config.Route.parseMatchers()
	return &config.Route
}

func (r *route) parseMatchers() {
	addMatchers := func(err error, added ...*routelabels.Matcher) {
		if r.hasUnknownMatcher = r.hasUnknownMatcher || err != nil; err == nil {
			r.parsed = append(r.parsed, added...)
		}
	}
	for matchType, values := range map[routelabels.MatchType]map[string]string{routelabels.MatchEqual: r.Match, routelabels.MatchRegexp: r.MatchRE} {
		for name, value := range values {
			matcher, err := routelabels.NewMatcher(matchType, name, value)
			addMatchers(err, matcher)
		}
	}
	for _, text := range r.Matchers {
		matchers, err := routelabels.ParseMatchers(text)
		addMatchers(err, matchers...)
	}
	for i := range r.Routes {
		r.Routes[i].parseMatchers()
	}
}

// findTiming is called on the root route.
func (r *route) findTiming(alert labels.Labels) groupTiming {
	set := model.LabelSet{}
	alert.Range(func(label labels.Label) { set[model.LabelName(label.Name)] = model.LabelValue(label.Value) })
	timings := r.appendTimings(nil, set, defaultGroupWait, defaultGroupInterval)
	found := timings[0]
	for _, next := range timings {
		found = groupTiming{min(found.wait, next.wait), max(found.maxWait, next.maxWait), max(found.interval, next.interval)}
	}
	return found
}

// appendTimings appends those of the routes, at least one, that can take an alert which r matches. It takes the values that r inherits.
func (r *route) appendTimings(timings []groupTiming, alert model.LabelSet, wait, interval model.Duration) []groupTiming {
	wait, interval = *cmp.Or(r.GroupWait, &wait), cmp.Or(r.GroupInterval, interval)
	isTaken := false
	for i := range r.Routes {
		child := &r.Routes[i]
		if !child.parsed.Matches(alert) {
			continue
		}
		timings, isTaken = child.appendTimings(timings, alert, wait, interval), isTaken || !child.hasUnknownMatcher
		if !child.Continue && !child.hasUnknownMatcher {
			break
		}
	}
	if isTaken {
		return timings
	}
	return append(timings, groupTiming{time.Duration(wait).Milliseconds(), time.Duration(wait).Milliseconds(), time.Duration(interval).Milliseconds()})
}
