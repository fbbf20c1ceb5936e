// Package yamlinput refuses YAML of which a decoder would silently ignore a part.
package yamlinput

import (
	"errors"
	"fmt"
	"io"

	"go.yaml.in/yaml/v3"
)

// CheckEnd follows the decoding of the first document. It returns an error unless all later ones are empty.
// The error quotes nothing of the input, which can hold secrets.
func CheckEnd(decoder *yaml.Decoder) error {
	for {
		var next yaml.Node
		switch err := decoder.Decode(&next); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return errors.New("a second YAML document, which is invalid")
		case next.Content[0].Tag != "!!null":
			return fmt.Errorf("line %d: a second YAML document", next.Line)
		}
	}
}
