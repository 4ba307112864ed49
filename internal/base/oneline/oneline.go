// Package oneline checks a short text that one person types and others read.
package oneline

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Check returns an error unless a text is one line of at most so many characters, and has none that hides or reorders others.
// Its words can follow the text's name.
func Check(text string, most int) error {
	if length := utf8.RuneCountInString(text); length > most {
		return fmt.Errorf("has %d characters, and may have %d", length, most)
	}
	if i := strings.IndexFunc(text, isHidden); i >= 0 {
		r, _ := utf8.DecodeRuneInString(text[i:])
		return fmt.Errorf("has the line break or invisible character %U; type it again as one line", r)
	}
	return nil
}

// isHidden allows the joiners, which Persian and emoji need, and the tags of flags.
func isHidden(r rune) bool {
	if unicode.Is(unicode.Join_Control, r) || r >= 0xe0020 && r <= 0xe007f {
		return false
	}
	return unicode.In(r, unicode.Cc, unicode.Cf, unicode.Zl, unicode.Zp)
}

// IsBlank reports whether a text shows nothing.
func IsBlank(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return unicode.In(r, unicode.L, unicode.N, unicode.P, unicode.S) })
}
