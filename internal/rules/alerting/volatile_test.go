package alerting

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleset"
)

func TestTemplatesThatCanPrintTheValueAreVolatile(t *testing.T) {
	for text, expected := range map[string]bool{
		`page`:                    false,
		`{{ $labels.instance }}`:  false,
		`{{ .Labels.job }}`:       false,
		`{{ $value }}`:            true,
		`{{ $externalLabels.a }}`: true,
		`{{ . }}`:                 true,
		`{{$}}`:                   true,
		`{{ (print .) }}`:         true,
		`{{ .|printf "%v" }}`:     true,
	} {
		require.Equal(t, expected, ruleset.IsVolatile(map[string]string{"label": text}), text)
	}
}
