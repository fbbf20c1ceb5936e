package notifier

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/prometheus/common/model"
	"go.yaml.in/yaml/v3"
)

// gettableAlert is an alert as Alertmanager's API version 2 lists it.
type gettableAlert struct {
	PostableAlert
	UpdatedAt   time.Time `json:"updatedAt"`
	Fingerprint string    `json:"fingerprint"`
	Status      struct {
		InhibitedBy []string `json:"inhibitedBy"`
	} `json:"status"`
}

// readReply calls decode with the body of a successful GET of reference, which is relative to the endpoint.
func (s *sender) readReply(ctx context.Context, reference url.URL, decode func(io.Reader) error) error {
	response, err := s.sendRequest(ctx, http.MethodGet, s.endpoint.Load().ResolveReference(&reference), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %d", response.StatusCode)
	}
	return decode(response.Body)
}

// visitAlerts decodes Alertmanager's list one alert at a time, because its size has no bound. It ends at the first error of visit.
func (s *sender) visitAlerts(ctx context.Context, query string, visit func(*gettableAlert) error) error {
	return s.readReply(ctx, url.URL{RawQuery: query}, func(body io.Reader) error {
		decoder := json.NewDecoder(body)
		_, err := decoder.Token() // The start of the array.
		for err == nil && decoder.More() {
			var listed gettableAlert
			if err = decoder.Decode(&listed); err == nil {
				err = visit(&listed)
			}
		}
		return err
	})
}

// route is a node of Alertmanager's routing tree.
type route struct {
	GroupWait     *model.Duration `yaml:"group_wait"`
	GroupInterval model.Duration  `yaml:"group_interval"`
	Routes        []route         `yaml:"routes"`
}

// groupTiming is the shortest and the longest group_wait, and the longest group_interval, of an Alertmanager, in milliseconds.
type groupTiming struct{ wait, maxWait, interval int64 }

const defaultGroupWait, defaultGroupInterval = model.Duration(30 * time.Second), model.Duration(5 * time.Minute)

// maxStatusBytes bounds the reply with Alertmanager's configuration.
const maxStatusBytes = 8 << 20

// readGroupTiming returns Alertmanager's defaults if it does not show its configuration.
func (s *sender) readGroupTiming(ctx context.Context) groupTiming {
	var config struct{ Route route }
	_ = s.readReply(ctx, url.URL{Path: "status"}, func(body io.Reader) error {
		var status struct{ Config struct{ Original string } }
		err := json.NewDecoder(io.LimitReader(body, maxStatusBytes)).Decode(&status)
		return cmp.Or(err, yaml.Unmarshal([]byte(status.Config.Original), &config))
	})
	return config.Route.measureTiming(defaultGroupWait, defaultGroupInterval)
}

// measureTiming takes the values that r inherits.
func (r route) measureTiming(wait, interval model.Duration) groupTiming {
	wait, interval = *cmp.Or(r.GroupWait, &wait), cmp.Or(r.GroupInterval, interval)
	timing := groupTiming{time.Duration(wait).Milliseconds(), time.Duration(wait).Milliseconds(), time.Duration(interval).Milliseconds()}
	for _, child := range r.Routes {
		below := child.measureTiming(wait, interval)
		timing = groupTiming{min(timing.wait, below.wait), max(timing.maxWait, below.maxWait), max(timing.interval, below.interval)}
	}
	return timing
}
