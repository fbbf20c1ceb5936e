package ruleset

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

// reloadAt returns the set that follows previous after a load of alert rules, given as pairs of name and expression.
func reloadAt(t *testing.T, previous *Set, watermark int64, pairs ...string) *Set {
	var loaded Document
	for pair := range slices.Chunk(pairs, 2) {
		loaded.Rules = append(loaded.Rules, Definition{Group: "g", Name: pair[0], Expression: pair[1]})
	}
	published := topology.Published{Epoch: topology.Epoch{Watermark: watermark}, Lateness: 3600_000}
	require.NoError(t, loaded.prepareToReplace(previous, published, time.UnixMilli(watermark), nil))
	encoded, err := json.Marshal(loaded)
	require.NoError(t, err)
	loaded = Document{}
	require.NoError(t, json.Unmarshal(encoded, &loaded))
	set, err := NewSet(loaded)
	require.NoError(t, err)
	return set
}

func TestRevisionKeepsItsOrderAmongAlertRules(t *testing.T) {
	const reader, start = `ALERTS{alertname="Source"}`, 1_700_000_040_000
	set := reloadAt(t, &Set{}, start, "Source", "up", "Reader", reader)
	set = reloadAt(t, set, start+60_000, "Reader", reader, "Source", "up")
	current, source := set.CurrentRules[0], set.CurrentRules[1]
	require.Equal(t, []Prerequisite{{source, false}}, current.Prerequisites)
	require.NotEqual(t, reader, current.Text)
	require.Equal(t, []Prerequisite{{source, true}}, current.CompiledRevisions[0].Prerequisites)
	require.Equal(t, reader, current.CompiledRevisions[0].Text)
	require.Empty(t, source.Prerequisites)

	// Both revisions are within the lateness window.
	set = reloadAt(t, set, start+3600_000, "Reader", reader)
	revisions, removed := set.CurrentRules[0].CompiledRevisions, set.AllRules[1]
	require.Len(t, revisions, 2)
	require.Equal(t, []Prerequisite{{removed, true}}, revisions[0].RemovedPrerequisites)
	require.Equal(t, []Prerequisite{{removed, false}}, revisions[1].RemovedPrerequisites)
	require.Equal(t, current.Text, revisions[1].Text)
}

func TestRuleOfClusterVersion2MissesItsOwnStep(t *testing.T) {
	const expression = `up unless ALERTS{alertname="Own"}`
	set, err := NewSet(Document{Rules: []Definition{{Name: "Own", Expression: expression, Revisions: []Revision{{ReplacedAt: 1, Expression: expression}}}}})
	require.NoError(t, err)
	expected := reloadAt(t, &Set{}, 1, "Own", expression).CurrentRules[0].Text
	require.NotEqual(t, expression, expected)
	require.Equal(t, expected, set.CurrentRules[0].Text)
	require.Equal(t, expected, set.CurrentRules[0].CompiledRevisions[0].Text)
}
