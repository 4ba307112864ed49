package tinyjson

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// ErrMalformed is returned for text that is not an object, or that has a field of the wrong type.
var ErrMalformed = errors.New("tinyjson: malformed object")

// deepest bounds the stack that a value of an unknown field can take.
const deepest = 32

// Parse reads an object into its fields. It skips nulls, and fields that it does
// not know, since those may come from a newer relay.
func Parse(text []byte, fields []Field) error {
	r := reader{rest: string(text)}
	r.object(fields)
	if r.skipSpace(); r.failed || r.rest != "" {
		return ErrMalformed
	}
	return nil
}

// reader has nothing left to read once it has failed, so its callers need not check.
type reader struct {
	rest   string
	failed bool
	depth  int
}

func (r *reader) require(ok bool) {
	if !ok {
		r.failed, r.rest = true, ""
	}
}

func (r *reader) skipSpace() {
	for r.rest != "" && strings.IndexByte(" \t\r\n", r.rest[0]) >= 0 {
		r.rest = r.rest[1:]
	}
}

func (r *reader) sees(token string) bool {
	r.skipSpace()
	return strings.HasPrefix(r.rest, token)
}

func (r *reader) take(token string) bool {
	found := r.sees(token)
	if found {
		r.rest = r.rest[len(token):]
	}
	return found
}

func (r *reader) expect(token string) { r.require(r.take(token)) }

// cut takes the next n bytes.
func (r *reader) cut(n int) (taken string) {
	if r.require(n <= len(r.rest)); !r.failed {
		taken, r.rest = r.rest[:n], r.rest[n:]
	}
	return taken
}

// list calls item at each member of an object or array.
func (r *reader) list(begin, end string, item func()) {
	r.depth++
	r.require(r.depth <= deepest && r.take(begin))
	for first := true; !r.failed && !r.take(end); first = false {
		r.require(first || r.take(","))
		item()
	}
	r.depth--
}

func (r *reader) object(fields []Field) {
	r.list("{", "}", func() {
		name := r.text()
		r.expect(":")
		if i := slices.IndexFunc(fields, func(f Field) bool { return f.name == name }); i < 0 {
			r.skipValue()
		} else if !r.take("null") {
			fields[i].read(r)
		}
	})
}

func (r *reader) skipValue() {
	switch {
	case r.sees("{"):
		r.object(nil)
	case r.sees("["):
		r.list("[", "]", r.skipValue)
	case r.sees(`"`):
		r.text()
	default:
		r.require(r.word() != "")
	}
}

// word takes a number, true, false or null.
func (r *reader) word() string {
	r.skipSpace()
	n := 0
	for n < len(r.rest) && strings.IndexByte("0123456789+-.Etruefalsn", r.rest[n]) >= 0 {
		n++
	}
	return r.cut(n)
}

// text takes a string.
func (r *reader) text() string {
	var text []byte
	for r.expect(`"`); !r.failed; {
		switch c := r.cut(1); c {
		case `"`:
			return string(text)
		case `\`:
			text = utf8.AppendRune(text, r.escape())
		default:
			text = append(text, c...)
		}
	}
	return ""
}

// escape takes what follows a backslash.
func (r *reader) escape() rune {
	c := r.cut(1)
	if c != "u" {
		i := strings.Index(escapes+"/", c)
		r.require(i >= 0)
		return rune((escaped + "/")[max(i, 0)])
	}
	unit := r.codeUnit()
	if utf16.IsSurrogate(unit) {
		r.require(r.cut(2) == `\u`)
		return utf16.DecodeRune(unit, r.codeUnit())
	}
	return unit
}

func (r *reader) codeUnit() rune {
	unit, err := strconv.ParseUint(r.cut(4), 16, 16)
	r.require(err == nil)
	return rune(unit)
}
