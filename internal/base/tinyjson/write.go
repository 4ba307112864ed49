package tinyjson

import (
	"strings"
	"unicode/utf8"
)

// Append appends an object to b.
func Append(b []byte, fields []Field) []byte {
	b = append(b, '{')
	for _, f := range fields {
		if !f.omitted {
			b = f.write(append(appendString(separate(b), f.name), ':'))
		}
	}
	return append(b, '}')
}

// separate appends a comma, unless an object or array has just begun.
func separate(b []byte) []byte {
	if last := b[len(b)-1]; last == '{' || last == '[' {
		return b
	}
	return append(b, ',')
}

// Each of escapes, after a backslash, stands for the character below it.
const (
	escapes = `"\bfnrt`
	escaped = "\"\\\b\f\n\r\t"
)

func appendString(b []byte, s string) []byte {
	const hex = "0123456789abcdef"
	b = append(b, '"')
	for at, c := range s {
		invalid := c == utf8.RuneError && !strings.HasPrefix(s[at:], string(utf8.RuneError))
		if i := strings.IndexRune(escaped, c); i >= 0 {
			b = append(b, '\\', escapes[i])
		} else if c < ' ' || invalid || strings.ContainsRune("<>&\u2028\u2029", c) {
			b = append(b, '\\', 'u', hex[c>>12], hex[c>>8&15], hex[c>>4&15], hex[c&15])
		} else {
			b = utf8.AppendRune(b, c)
		}
	}
	return append(b, '"')
}
