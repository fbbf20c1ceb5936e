package api

import (
	"cmp"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/errid"
	"panedb/internal/query"
)

// maxTime bounds every time, in milliseconds, so that sums of a
// few of them cannot overflow. It is over 30 million years.
const maxTime = 1 << 60

// ErrInvalidParameter refuses a malformed request parameter.
var ErrInvalidParameter = errid.Define("invalid-parameter", errid.Invalid)

// The times that Prometheus's client libraries send for "no bound". They are
// outside the range of RFC 3339.
var unboundedTimes = map[string]int64{
	"-292273086-05-16T16:47:06Z":          -maxTime,
	"292277025-08-18T07:12:54.999999999Z": maxTime,
}

// parameters reads the values of a form and keeps the first error.
type parameters struct {
	form url.Values
	err  error
}

func (p *parameters) fail(name, expected string) {
	if p.err == nil {
		p.err = ErrInvalidParameter.Errorf("invalid parameter %q: got %.100q, expected %s", name, p.form.Get(name), expected)
	}
}

func (p *parameters) getText(name string) string { return strings.TrimSpace(p.form.Get(name)) }

// parseSeconds returns a decimal number of seconds, clamped to maxTime.
func parseSeconds(text string) (float64, bool) {
	seconds, err := strconv.ParseFloat(text, 64)
	return max(-maxTime/1000, min(maxTime/1000, seconds)), err == nil && !math.IsNaN(seconds)
}

const timeFormats = "a Unix time in seconds or an RFC 3339 time"

// getTime returns nil if the parameter is absent.
func (p *parameters) getTime(name string) *int64 {
	text := p.getText(name)
	if text == "" {
		return nil
	}
	if seconds, ok := parseSeconds(text); ok {
		whole, fraction := math.Modf(seconds) // The product of a whole time and 1000 would be rounded twice.
		return new(int64(whole)*1000 + int64(math.Round(fraction*1000)))
	}
	if parsed, err := time.Parse(time.RFC3339Nano, text); err == nil {
		return new(parsed.UnixMilli())
	}
	if milliseconds, found := unboundedTimes[text]; found {
		return &milliseconds
	}
	p.fail(name, timeFormats+" (in a URL, write + as %2B)")
	return nil
}

func (p *parameters) getTimeOr(name string, absent int64) int64 {
	if milliseconds := p.getTime(name); milliseconds != nil {
		return *milliseconds
	}
	return absent
}

func (p *parameters) requireTime(name string) int64 {
	if p.getText(name) == "" {
		p.fail(name, timeFormats)
	}
	return p.getTimeOr(name, 0)
}

// getDuration returns 0 if the parameter is absent. As in Prometheus, it is truncated, whereas a time is rounded.
func (p *parameters) getDuration(name string) time.Duration {
	text := p.getText(name)
	if text == "" {
		return 0
	}
	if seconds, ok := parseSeconds(text); ok {
		const maxSeconds = float64(math.MaxInt64 / time.Second)
		return time.Duration(max(-maxSeconds, min(maxSeconds, seconds)) * float64(time.Second))
	}
	parsed, err := model.ParseDuration(text)
	if err != nil {
		p.fail(name, "a number of seconds or a duration such as 1m30s")
	}
	return time.Duration(parsed)
}

func (p *parameters) getLimit(name string) int {
	limit := p.getInteger(name, 0)
	if limit < 0 {
		p.fail(name, "a non-negative integer")
	}
	return limit
}

// getInteger returns absent if the parameter is.
func (p *parameters) getInteger(name string, absent int) int {
	text := p.getText(name)
	if text == "" {
		return absent
	}
	number, err := strconv.Atoi(text)
	if err != nil {
		p.fail(name, "an integer")
	}
	return number
}

func (p *parameters) requireID(name string) uint32 {
	id, err := strconv.ParseUint(p.getText(name), 10, 32)
	if err != nil {
		p.fail(name, "a numeric ID")
	}
	return uint32(id)
}

func (p *parameters) getConsistency() query.Consistency {
	timeout := p.getDuration("timeout")
	if timeout < 0 {
		p.fail("timeout", "a duration that is not negative")
	}
	return query.Consistency{MinWatermark: p.getTime("min_watermark"), Timeout: timeout}
}

func (p *parameters) getQuery() query.Request {
	request := query.Request{Consistency: p.getConsistency(), Query: p.form.Get("query"), Limit: p.getLimit("limit")}
	if lookbackDelta := p.getDuration("lookback_delta"); lookbackDelta > 0 {
		request.LookbackDelta = max(lookbackDelta.Milliseconds(), 1)
	}
	return request
}

// getSelectors parses match[] within the limits of a query. Like Prometheus, it refuses a selector that matches every series.
func (p *parameters) getSelectors(engine Engine) [][]*labels.Matcher {
	selectors, err := engine.ParseSelectors("match[]", p.form["match[]"])
	p.err = cmp.Or(p.err, err)
	if slices.ContainsFunc(selectors, matchesEmptyLabels) {
		p.fail("match[]", `selectors that each require a label; for all series, use {__name__=~".+"}`)
	}
	return selectors
}

func (p *parameters) requireSelectors(engine Engine) [][]*labels.Matcher {
	selectors := p.getSelectors(engine)
	if len(selectors) == 0 {
		p.fail("match[]", "at least one selector")
	}
	return selectors
}

// matchesEmptyLabels is true for a selector such as {job=""}, which an unset variable gives.
func matchesEmptyLabels(matchers []*labels.Matcher) bool {
	return !slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool { return !matcher.Matches("") })
}

func (p *parameters) getMetadataRequest() query.MetadataRequest {
	return query.MetadataRequest{
		Consistency: p.getConsistency(),
		Start:       p.getTimeOr("start", math.MinInt64),
		End:         p.getTimeOr("end", math.MaxInt64),
		Limit:       p.getLimit("limit"),
	}
}
