package secretfile

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"strings"
	"unicode"
)

// ReadTokens is SplitTokens for the file at path. An empty path gives none.
func ReadTokens(path string) ([]string, error) {
	text, err := Read(path)
	if err != nil {
		return nil, err
	}
	return SplitTokens(text)
}

// SplitTokens returns the lines of text that are not blank, each of which is a token. Its errors have no part of text.
func SplitTokens(text string) (tokens []string, err error) {
	hasComment := false
	for line := range strings.Lines(text) {
		token := strings.TrimSpace(line)
		if strings.ContainsFunc(token, func(r rune) bool { return unicode.IsControl(r) && r != '\t' }) {
			return nil, errors.New("a token has a control character, which no header can carry; expected UTF-8 text with one token a line")
		} else if token != "" {
			tokens, hasComment = append(tokens, token), hasComment || token[0] == '#'
		}
	}
	if hasComment && len(tokens) > 1 {
		return nil, errors.New(`one of several tokens starts with "#"; every line is a token, so remove comments`)
	}
	return tokens, nil
}

// HashToken returns the form in which a token is stored.
func HashToken(token string) string {
	hash := sha256.Sum256([]byte(token))
	return hex.EncodeToString(hash[:])
}
