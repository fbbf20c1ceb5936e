// Package querymix generates the dashboards and rules of a workload from a seed,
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
	// Global holds the panels and rules across all of many fleets.
	Global Class = "global"
)

// Classes lists the classes of one fleet in report order.
var Classes = []Class{Host, Service, Fleet, Alert}

const (
	// RefreshInterval is the period of every panel and alert query.
	RefreshInterval = 15 * time.Second

	panelsPerDashboard = 20
	instantFraction    = 0.1
	otherStepFraction  = 0.15
	pointsPerPanel     = 240
	maxDrawAttempts    = 500
	rulerDelay         = time.Minute
)

// Real clients draw a dashboard's step and range uniformly from these, so repetition is weight.
var (
	grafanaStepSeconds  = []time.Duration{15, 15, 20, 30, 60}
	grafanaRangeMinutes = []time.Duration{5, 15, 30, 60, 60, 60}
)

// Panel is one query. A Step of 0 makes it an instant query.
type Panel struct {
	Class       Class
	Text        string
	Step, Range time.Duration
	// Delay is how far before the clock the query is evaluated.
	Delay time.Duration
}

// Dashboard is a set of panels that refresh together.
type Dashboard struct {
	Class  Class
	Panels []Panel
	// templates is parallel to Panels, and has no placeholders but the dashboard's variables.
	templates []string
	// source is the mix that drew the dashboard, and that draws its changes.
	source *Mix
}

// Config describes a mix.
type Config struct {
	Seed           uint64
	Panels, Alerts int
	// OmitsGlobal leaves out the queries across the members of a fleet.
	OmitsGlobal bool
	// ShufflePopularity also draws from Seed which windows and templates are the most common.
	ShufflePopularity bool
	// HasRealClients selects Grafana's steps and ranges, an external ruler's delays and, for Moraine,
	// more query shapes.
	HasRealClients bool
	// Time is the initial value of Mix.Time.
	Time time.Time
	// OtherSteps are the steps of the dashboards that do not use 15 s, unless HasRealClients is set.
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
	// RecordingRules are the workload's own, which its panels and alerts read.
	RecordingRules []Rule
	// Time determines which pods exist when a dashboard's variables are drawn.
	Time time.Time

	config  Config
	fleet   *fleet.Fleet
	random  *rand.Rand
	windows []time.Duration // Drawn uniformly, so repetition is weight.
	seen    map[string]bool
}

// New generates the initial dashboards and alert rules.
func New(f *fleet.Fleet, config Config) *Mix {
	if len(f.Members) > 0 {
		return newUnionMix(f, config)
	}
	return newMix(f, config)
}

func newMix(f *fleet.Fleet, config Config) *Mix {
	m := &Mix{Time: config.Time, config: config, fleet: f, random: rand.New(rand.NewPCG(config.Seed, 1)), seen: map[string]bool{}}
	switch {
	case config.Templates != nil:
	case f.IsKubernetes:
		m.config.Templates = listKubernetesTemplates()
		m.addKubernetesRules()
	default:
		m.config.Templates = listMoraineTemplates(config)
	}
	if f.HasNativeHistograms {
		m.config.Templates = addNativeTemplates(m.config.Templates)
	}
	m.chooseWindows()
	var classes []Class
	for _, class := range []Class{Host, Service, Fleet, Host, Service, Global} {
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
		// A small mix has every basic recording rule, so those may displace only a third of its alerts.
		for i := range max(config.Alerts-len(m.RecordingRules), config.Alerts*2/3) - len(m.Alerts) {
			text := m.drawUnseenText(func(attempt int) string {
				return m.drawVariables()(m.expandParameters(templates[i%len(templates)], m.drawWindow(attempt)))
			})
			alert := Panel{Class: Alert, Text: text}
			if config.HasRealClients && (i/2+i/len(templates))%2 == 1 { // Each template gets both delays.
				alert.Delay = rulerDelay
			}
			m.Alerts = append(m.Alerts, alert)
		}
	}
	return m
}

func (m *Mix) chooseWindows() {
	seconds := []time.Duration{80, 300, 60, 120, 600, 900, 1800, 3600}
	if m.fleet.IsKubernetes {
		seconds[0] = 120 // Grafana's rate interval for scrapes every 30 s.
	}
	if m.config.ShufflePopularity {
		m.random.Shuffle(len(seconds), func(i, j int) { seconds[i], seconds[j] = seconds[j], seconds[i] })
	}
	for i, weight := range []int{7, 6, 2, 1, 1, 1, 1, 1} {
		for range weight {
			m.windows = append(m.windows, seconds[i]*time.Second)
		}
	}
}

// drawVariables draws the values of a dashboard's variables, and returns a function that substitutes them.
func (m *Mix) drawVariables() func(template string) string {
	values := strings.NewReplacer()
	switch {
	case len(m.fleet.Members) > 0: // globalTemplates have no variables.
	case m.fleet.IsKubernetes:
		values = m.drawKubernetesVariables()
	default:
		values = m.drawMoraineVariables()
	}
	return func(template string) string { return m.restrictToMember(values.Replace(template)) }
}

func (m *Mix) drawMoraineVariables() *strings.Replacer {
	instance := m.fleet.Targets[m.random.IntN(m.fleet.Hosts)].Label("instance")
	service, filter := m.fleet.Services[m.fleet.PickService(m.random.Float64())], `env="production"`
	switch region := m.fleet.Regions[m.random.IntN(len(m.fleet.Regions))]; m.random.IntN(8) {
	case 0:
		filter = `region="` + region + `"`
	case 1:
		filter = `region=~".*"`
	}
	return strings.NewReplacer("$instance", instance, "$service", service, "$filter", filter)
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

// expandParameters replaces the placeholders that are not variables of the dashboard.
func (m *Mix) expandParameters(template string, window time.Duration) string {
	pick := func(choices ...string) string { return choices[m.random.IntN(len(choices))] }
	windowText := model.Duration(window).String()
	if window%time.Minute != 0 {
		windowText = strconv.Itoa(int(window.Seconds())) + "s"
	}
	return strings.NewReplacer(
		"$window", windowText,
		"$quantile", pick("0.99", "0.99", "0.99", "0.95", "0.9", "0.5"),
		"$group", pick("cluster", "cluster", "zone", "region"),
		"$k", pick("5", "10", "10", "20"),
		"$margin", strconv.FormatFloat(float64(90+m.random.IntN(21))/100, 'f', -1, 64),
	).Replace(template)
}

func (m *Mix) drawTimeRange() (step, length time.Duration) {
	if m.config.HasRealClients {
		return grafanaStepSeconds[m.random.IntN(len(grafanaStepSeconds))] * time.Second, grafanaRangeMinutes[m.random.IntN(len(grafanaRangeMinutes))] * time.Minute
	}
	step = 15 * time.Second
	if len(m.config.OtherSteps) > 0 && m.random.Float64() < otherStepFraction {
		step = m.config.OtherSteps[m.random.IntN(len(m.config.OtherSteps))]
	}
	return step, pointsPerPanel * step
}

func (m *Mix) drawDashboard(class Class, size int, unseen bool) Dashboard {
	step, length := m.drawTimeRange()
	dashboard, expandVariables, templates := Dashboard{Class: class, source: m}, m.drawVariables(), m.config.Templates[class]
	order := m.random.Perm(len(templates))
	for i := range size {
		template := templates[order[i%len(order)]]
		if m.config.ShufflePopularity {
			template = templates[(m.random.IntN(1+m.random.IntN(len(templates)))+int(m.config.Seed%1000))%len(templates)]
		}
		template = m.expandParameters(template, m.drawWindow(0))
		panel := Panel{Class: class, Text: expandVariables(template)}
		if unseen && m.seen[panel.Text] {
			template, panel.Text = m.drawUnseenPanel(class)
		}
		m.seen[panel.Text] = true
		if m.random.Float64() >= instantFraction {
			panel.Step, panel.Range = step, length
		}
		dashboard.Panels, dashboard.templates = append(dashboard.Panels, panel), append(dashboard.templates, template)
	}
	return dashboard
}

func (m *Mix) drawUnseenPanel(class Class) (template, text string) {
	templates := m.config.Templates[class]
	text = m.drawUnseenText(func(attempt int) string {
		template = templates[m.random.IntN(len(templates))]
		expandVariables := m.drawVariables()
		template = m.expandParameters(template, m.drawWindow(attempt))
		return expandVariables(template)
	})
	return template, text
}

// getSource returns the mix that drew dashboard, set to m.Time.
func (m *Mix) getSource(dashboard Dashboard) *Mix {
	dashboard.source.Time = m.Time
	return dashboard.source
}

// ReplacePanel gives a random panel a query text that the mix has never had.
func (m *Mix) ReplacePanel() {
	dashboard := m.Dashboards[m.random.IntN(len(m.Dashboards))]
	index := m.random.IntN(len(dashboard.Panels))
	dashboard.templates[index], dashboard.Panels[index].Text = m.getSource(dashboard).drawUnseenPanel(dashboard.Class)
}

// ChangeVariables draws the variables of a random dashboard again, as a viewer does who selects
// another host or namespace.
func (m *Mix) ChangeVariables() {
	dashboard := m.Dashboards[m.random.IntN(len(m.Dashboards))]
	expandVariables := m.getSource(dashboard).drawVariables()
	for index, template := range dashboard.templates {
		text := expandVariables(template)
		dashboard.Panels[index].Text, m.seen[text] = text, true
	}
}

// ReplaceDashboards replaces fraction of the dashboards by ones whose texts the mix has never had.
func (m *Mix) ReplaceDashboards(fraction float64) {
	for _, index := range m.random.Perm(len(m.Dashboards))[:int(fraction*float64(len(m.Dashboards))+0.5)] {
		old := m.Dashboards[index]
		m.Dashboards[index] = m.getSource(old).drawDashboard(old.Class, len(old.Panels), true)
	}
}
