package api

import (
	"net/url"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

type selectorlessEngine struct{ Engine }

func (selectorlessEngine) ParseSelectors(string, []string) ([][]*labels.Matcher, error) {
	return nil, nil
}

func TestRuleFiltersApplyWithAndWithoutBrackets(t *testing.T) {
	form, err := url.ParseQuery("rule_name=a&rule_name[]=b&rule_group=c&file=d")
	require.NoError(t, err)
	filter := (&parameters{form: form}).getRuleFilter(selectorlessEngine{})
	require.Equal(t, [][]string{{"b", "a"}, {"c"}, {"d"}}, [][]string{filter.Names, filter.Groups, filter.Files})
}
