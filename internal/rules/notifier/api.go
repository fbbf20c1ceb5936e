package notifier

import (
	"fmt"
	"net/url"
	"time"

	"github.com/prometheus/prometheus/model/labels"
)

// AlertValidity is how long Alertmanager keeps an alert firing without a
// resend. An outage of all nodes that is shorter resolves no alert.
const AlertValidity = time.Hour

// PostableAlert is an alert of Alertmanager's API version 2.
type PostableAlert struct {
	Labels       labels.Labels `json:"labels"`
	Annotations  labels.Labels `json:"annotations"`
	StartsAt     time.Time     `json:"startsAt"`
	EndsAt       time.Time     `json:"endsAt"`
	GeneratorURL string        `json:"generatorURL,omitempty"`
}

// ParseHTTPURL parses an absolute http or https URL.
func ParseHTTPURL(text string) (*url.URL, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, fmt.Errorf("expected a URL of the form http://HOST:PORT or https://HOST:PORT")
	}
	return parsed, nil
}
