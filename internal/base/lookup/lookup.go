// Package lookup finds a name by part of it, as a person types that.
package lookup

import (
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// Term is what has been typed. The zero Term is in every text.
type Term struct{ folded string }

// For returns the Term for some typing.
func For(typed string) Term { return Term{fold(typed)} }

// In reports whether a text contains the Term, whatever the case and the accents of either.
func (t Term) In(text string) bool { return t.folded == "" || strings.Contains(fold(text), t.folded) }

// unaccented has what Unicode does not decompose into a plain letter and a mark, and the apostrophe that phones type.
var unaccented = strings.NewReplacer("æ", "ae", "œ", "oe", "ø", "o", "ł", "l", "đ", "d", "ð", "d", "ħ", "h", "ı", "i", "þ", "th", "’", "'")

func fold(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return r > unicode.MaxASCII }) {
		return strings.ToLower(text)
	}
	return unaccented.Replace(strings.Map(withoutMark, cases.Fold().String(norm.NFKD.String(text))))
}

func withoutMark(r rune) rune {
	if unicode.Is(unicode.Mn, r) {
		return -1
	}
	return r
}
