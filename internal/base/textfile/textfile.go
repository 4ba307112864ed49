// Package textfile reads the text files that people give us, however their editor saved them.
package textfile

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Files that have been joined, as keys are, have a byte-order mark each.
var plain = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\ufeff", "")

// Read returns a file's text as UTF-8, with no byte-order mark, and a line feed for each line's end.
func Read(name string) ([]byte, error) {
	saved, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(saved))
	return []byte(plain.Replace(text)), err
}

// Invisible returns what to add to a syntax error if its cause may not show in an editor, or else "".
func Invisible(text []byte) string {
	before, _, found := strings.Cut(string(text), "\u00a0")
	if !found {
		return ""
	}
	return fmt.Sprintf("; line %d has a no-break space, so type a plain one there", 1+strings.Count(before, "\n"))
}
