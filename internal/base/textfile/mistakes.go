package textfile

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// assignmentPattern matches NAME=VALUE and NAME: VALUE in the syntax of shells, INI, YAML and JSON, but not the padding of Base64.
var assignmentPattern = regexp.MustCompile(`(?i)(secret|token|password|[ _-]key)[\w ]*["']?\s*[=:]\s*[^=\s]`)

// CheckCharacters names the first character of text that an editor or a word processor is likely to have substituted.
// It explains a syntax error. Valid documents may contain such characters.
func CheckCharacters(text string) error {
	if strings.Contains(text, "\x00") || strings.HasPrefix(text, "\xFF\xFE") || strings.HasPrefix(text, "\xFE\xFF") {
		return errors.New("the encoding seems to be UTF-16: save the text as UTF-8")
	}
	if !utf8.ValidString(text) {
		return errors.New("the encoding is not UTF-8: save the text as UTF-8")
	}
	for _, character := range text {
		switch {
		case character <= unicode.MaxASCII:
		case unicode.Is(unicode.Quotation_Mark, character):
			return fmt.Errorf("the typographic quote %U is not an ASCII quote", character)
		case unicode.IsSpace(character):
			return fmt.Errorf("the non-ASCII space %U is not an ASCII space", character)
		case !unicode.IsPrint(character):
			return fmt.Errorf("the character %U is invisible", character)
		}
	}
	return nil
}

// ReadSecret returns the file without surrounding white space, and refuses one that has more than a secret. No error quotes the file.
func ReadSecret(path string) (string, error) {
	content, err := Read(path)
	if err != nil {
		return "", err
	}
	secret := strings.TrimSpace(string(content))
	err = CheckCharacters(secret)
	switch {
	case err != nil:
	case secret == "":
		err = errors.New("the file is empty")
	case strings.ContainsFunc(secret, unicode.IsControl):
		err = errors.New("the file has several lines or a control character")
	case assignmentPattern.MatchString(secret):
		err = errors.New("the file has a name before the value")
	case strings.ContainsAny(secret[:1], "\"'`") && strings.Contains(secret[1:], secret[:1]):
		err = errors.New("the value is in quotes")
	case strings.Contains(secret, " #"):
		err = errors.New("the file has a comment")
	default:
		return secret, nil
	}
	return "", fmt.Errorf("%w; expected only the secret", err)
}
