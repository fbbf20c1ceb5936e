package runtimeconfig

import (
	"bytes"
	"errors"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

// These are the messages of the YAML decoder that quote its input, which after a typing error can be a token.
var (
	wrongTypeMessage = regexp.MustCompile(`(?s)cannot unmarshal .* into `)
	keyMessage       = regexp.MustCompile(`(?s)(field |mapping key )(.*)( not found in type | already set in type | already defined at line )`)
	valueMessage     = regexp.MustCompile(`(?s)(anchor|cannot decode|invalid map key|unhashable type).*`)

	settingName = regexp.MustCompile(`^[a-z_]+$`)
)

// redactYAMLError returns err, from the decoding of content, without values. It keeps a key that has the form of a setting.
func redactYAMLError(err error, content []byte) error {
	typeErr, isTypeError := errors.AsType[*yaml.TypeError](err)
	if !isTypeError {
		return errors.New(valueMessage.ReplaceAllString(err.Error(), "$1 (omitted, since it can be a token)"))
	}
	var messages []string
	for _, message := range typeErr.Errors {
		if parts := keyMessage.FindStringSubmatch(message); parts == nil {
			message = wrongTypeMessage.ReplaceAllString(message, "the value has the wrong type; expected ")
		} else if key := strings.Trim(parts[2], `"`); !settingName.MatchString(key) || !bytes.Contains(content, []byte(key+":")) {
			message = keyMessage.ReplaceAllString(message, "$1(omitted, since it can be a token)$3")
		}
		messages = append(messages, message)
	}
	return errors.New(strings.Join(messages, "; "))
}
