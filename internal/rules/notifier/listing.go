package notifier

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"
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
