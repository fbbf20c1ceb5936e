// Package querymix generates the dashboards and alert rules of the Moraine workload from a seed,
// and the recording rules that precompute them on servers that need such rules.
package querymix

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"panedb/internal/loadgen/fleet"
)

// Class is the scope of a query. Latency is reported per class.
type Class string

// The query classes.
const (
	Host    Class = "host"
	Service Class = "service"
	Fleet   Class = "fleet"
	Alert   Class = "alert"
)

// Classes lists every class in report order.
var Classes = []Class{Host, Service, Fleet, Alert}

const (
	// RefreshInterval is the period of every panel and alert query.
	RefreshInterval = 15 * time.Second

	panelsPerDashboard = 20
	instantFraction    = 0.1
	otherStepFraction  = 0.15
	pointsPerPanel     = 240
	maxDrawAttempts    = 500
)

// Panel is one query. A Step of 0 makes it an instant query.
type Panel struct {
	Class       Class
	Text        string
	Step, Range time.Duration
}

// Dashboard is a set of panels that refresh together.
type Dashboard struct {
	Class  Class
	Panels []Panel
}

// Config describes a mix.
type Config struct {
	Seed           uint64
	Panels, Alerts int
	// ShufflePopularity also draws from Seed which windows and templates are the most common.
	ShufflePopularity bool
	// OtherSteps are the steps of the dashboards that do not use 15 s.
	OtherSteps []time.Duration
	// PooledQuantiles adds quantile_over_time_by panels, which only panedb answers.
	PooledQuantiles bool
	// Templates replaces the built-in query templates if it is not nil.
	Templates Templates
}

// Mix holds the current dashboards and alert rules. It is not safe for concurrent use.
type Mix struct {
	Dashboards []Dashboard
	Alerts     []Panel

	config  Config
	fleet   *fleet.Fleet
	random  *rand.Rand
	windows []time.Duration // Drawn uniformly, so repetition is weight.
	seen    map[string]bool
}

// New generates the initial dashboards and alert rules.
func New(f *fleet.Fleet, config Config) *Mix {
	m := &Mix{config: config, fleet: f, random: rand.New(rand.NewPCG(config.Seed, 1)), seen: map[string]bool{}}
	if config.Templates == nil {
		m.config.Templates = listBuiltInTemplates(config.PooledQuantiles)
	}
	m.chooseWindows()
	var classes []Class
	for _, class := range []Class{Host, Service, Fleet, Host, Service} {
		if len(m.config.Templates[class]) > 0 {
			classes = append(classes, class)
		}
	}
	// A small mix gets smaller dashboards, so that it still has every class.
	size := min(panelsPerDashboard, max(1, config.Panels/5))
	for remaining := config.Panels; remaining > 0 && len(classes) > 0; remaining -= size {
		class := classes[len(m.Dashboards)%len(classes)]
		m.Dashboards = append(m.Dashboards, m.drawDashboard(class, min(size, remaining), false))
	}
	if templates := m.config.Templates[Alert]; len(templates) > 0 {
		for i := range config.Alerts {
			text := m.drawUnseenText(func(attempt int) string {
				return m.expandTemplate(templates[i%len(templates)], m.drawScope(), m.drawWindow(attempt))
			})
			m.Alerts = append(m.Alerts, Panel{Class: Alert, Text: text})
		}
	}
	return m
}

func (m *Mix) chooseWindows() {
	seconds := []time.Duration{80, 300, 60, 120, 600, 900, 1800, 3600}
	if m.config.ShufflePopularity {
		m.random.Shuffle(len(seconds), func(i, j int) { seconds[i], seconds[j] = seconds[j], seconds[i] })
	}
	for i, weight := range []int{7, 6, 2, 1, 1, 1, 1, 1} {
		for range weight {
			m.windows = append(m.windows, seconds[i]*time.Second)
		}
	}
}

// scope holds the values of a dashboard's variables.
type scope struct{ instance, service, filter string }

func (m *Mix) drawScope() scope {
	s := scope{
		instance: m.fleet.Targets[m.random.IntN(m.fleet.Hosts)].Label("instance"),
		service:  m.fleet.Services[m.fleet.PickService(m.random.Float64())],
		filter:   `env="production"`,
	}
	switch region := m.fleet.Regions[m.random.IntN(len(m.fleet.Regions))]; m.random.IntN(8) {
	case 0:
		s.filter = `region="` + region + `"`
	case 1:
		s.filter = `region=~".*"`
	}
	return s
}

// drawWindow returns a common window or, once those have failed to give a new text, any whole
// number of minutes up to 60.
func (m *Mix) drawWindow(attempt int) time.Duration {
	if attempt < maxDrawAttempts/5 {
		return m.windows[m.random.IntN(len(m.windows))]
	}
	return time.Duration(1+m.random.IntN(60)) * time.Minute
}

func (m *Mix) drawUnseenText(draw func(attempt int) string) string {
	text := draw(0)
	for attempt := 1; m.seen[text] && attempt < maxDrawAttempts; attempt++ {
		text = draw(attempt)
	}
	m.seen[text] = true
	return text
}

func (m *Mix) expandTemplate(template string, s scope, window time.Duration) string {
	pick := func(choices ...string) string { return choices[m.random.IntN(len(choices))] }
	windowText := model.Duration(window).String()
	if window%time.Minute != 0 {
		windowText = strconv.Itoa(int(window.Seconds())) + "s"
	}
	return strings.NewReplacer(
		"$instance", s.instance, "$service", s.service, "$filter", s.filter, "$window", windowText,
		"$quantile", pick("0.99", "0.99", "0.99", "0.95", "0.9", "0.5"),
		"$group", pick("cluster", "cluster", "zone", "region"),
		"$k", pick("5", "10", "10", "20"),
		"$margin", strconv.FormatFloat(float64(90+m.random.IntN(21))/100, 'f', -1, 64),
	).Replace(template)
}

func (m *Mix) drawDashboard(class Class, size int, unseen bool) Dashboard {
	step := 15 * time.Second
	if len(m.config.OtherSteps) > 0 && m.random.Float64() < otherStepFraction {
		step = m.config.OtherSteps[m.random.IntN(len(m.config.OtherSteps))]
	}
	dashboard, s, templates := Dashboard{Class: class}, m.drawScope(), m.config.Templates[class]
	order := m.random.Perm(len(templates))
	for i := range size {
		template := templates[order[i%len(order)]]
		if m.config.ShufflePopularity {
			template = templates[(m.random.IntN(1+m.random.IntN(len(templates)))+int(m.config.Seed%1000))%len(templates)]
		}
		panel := Panel{Class: class, Text: m.expandTemplate(template, s, m.drawWindow(0))}
		if unseen && m.seen[panel.Text] {
			panel.Text = m.drawUnseenPanelText(class)
		}
		m.seen[panel.Text] = true
		if m.random.Float64() >= instantFraction {
			panel.Step, panel.Range = step, pointsPerPanel*step
		}
		dashboard.Panels = append(dashboard.Panels, panel)
	}
	return dashboard
}

func (m *Mix) drawUnseenPanelText(class Class) string {
	templates := m.config.Templates[class]
	return m.drawUnseenText(func(attempt int) string {
		return m.expandTemplate(templates[m.random.IntN(len(templates))], m.drawScope(), m.drawWindow(attempt))
	})
}

// ReplacePanel gives a random panel a query text that the mix has never had.
func (m *Mix) ReplacePanel() {
	dashboard := m.Dashboards[m.random.IntN(len(m.Dashboards))]
	dashboard.Panels[m.random.IntN(len(dashboard.Panels))].Text = m.drawUnseenPanelText(dashboard.Class)
}

// ReplaceDashboards replaces fraction of the dashboards by ones whose texts the mix has never had.
func (m *Mix) ReplaceDashboards(fraction float64) {
	for _, index := range m.random.Perm(len(m.Dashboards))[:int(fraction*float64(len(m.Dashboards))+0.5)] {
		old := m.Dashboards[index]
		m.Dashboards[index] = m.drawDashboard(old.Class, len(old.Panels), true)
	}
}
