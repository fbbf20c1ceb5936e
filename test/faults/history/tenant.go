package history

import (
	"net/http"
	"regexp"
	"strconv"
	"strings"
)

// Tenant numbers the tenants of a run. Each has its own record, which is checked as that of a private cluster.
type Tenant int

// Anonymous is the tenant of requests without a header.
const Anonymous Tenant = 0

// GetName returns the header X-Scope-OrgID, which is empty for Anonymous.
func (t Tenant) GetName() string {
	if t == Anonymous {
		return ""
	}
	return "tenant-" + strconv.Itoa(int(t))
}

// GetMarker returns a name that only this tenant uses: for a metric, a label, a label value and a rule.
func (t Tenant) GetMarker() string { return markerPrefix + strconv.Itoa(int(t)) }

// getSalt returns the bits that the tenant changes in an argument of mixBits.
func (t Tenant) getSalt() int { return int(t) << 26 }

const markerPrefix = "fault_marker_"

var markerPattern = regexp.MustCompile(markerPrefix + `\d+`)

// Listing is the reply of a route that lists names, such as those of labels or rules.
type Listing struct {
	URL string
	// Status is 0 if there was no response. Body is then the error.
	Status int
	Body   string
	// RequiresMarker is set if a successful reply must have the tenant's own marker.
	RequiresMarker bool
}

func (c *Checker) checkListing(listing *Listing) {
	own := c.layout.Tenant.GetMarker()
	for _, marker := range markerPattern.FindAllString(listing.Body, -1) {
		if marker != own {
			c.reportViolation(RuleTenantIsolation, "%s shows %s, expected only %s", listing.URL, marker, own)
		}
	}
	switch listing.Status {
	case 0, http.StatusServiceUnavailable:
	case http.StatusOK:
		if c.Report.Listings++; listing.RequiresMarker && !strings.Contains(listing.Body, own) {
			c.reportViolation(RuleTenantIsolation, "%s lacks %s: %.400s", listing.URL, own, listing.Body)
		}
	default:
		c.reportViolation(RuleProtocol, "%s gave status %d, expected 200 or 503: %.400s", listing.URL, listing.Status, listing.Body)
	}
}
