// Package tinyjson reads and writes JSON objects whose fields are listed by hand.
//
// It exists for the viewer, which browsers must download: encoding/json and what
// it imports would add a third to that. It writes the same bytes as encoding/json,
// and reads what that writes. Anywhere else, use encoding/json.
package tinyjson

import (
	"encoding/base64"
	"strconv"
)

// Field is one member of an object, bound to the variable that holds it.
type Field struct {
	name           string
	empty, omitted bool
	write          func([]byte) []byte
	read           func(*reader)
}

// OmitEmpty has the field left out when it is empty, as the tag "omitempty" does.
func (f Field) OmitEmpty() Field {
	f.omitted = f.empty
	return f
}

// Bool is a field that is true or false.
func Bool(name string, v *bool) Field {
	return Field{
		name: name, empty: !*v,
		write: func(b []byte) []byte { return strconv.AppendBool(b, *v) },
		read: func(r *reader) {
			if *v = r.take("true"); !*v {
				r.expect("false")
			}
		},
	}
}

// Int is a field that is a whole number. One that does not fit T is an error.
func Int[T ~int8 | ~uint32 | ~int | ~int64](name string, v *T) Field {
	return Field{
		name: name, empty: *v == 0,
		write: func(b []byte) []byte { return strconv.AppendInt(b, int64(*v), 10) },
		read: func(r *reader) {
			n, err := strconv.ParseInt(r.word(), 10, 64)
			*v = T(n)
			r.require(err == nil && int64(*v) == n)
		},
	}
}

// String is a field that is text.
func String[T ~string](name string, v *T) Field {
	return Field{
		name: name, empty: *v == "",
		write: func(b []byte) []byte { return appendString(b, string(*v)) },
		read:  func(r *reader) { *v = T(r.text()) },
	}
}

// Strings is a field that is an array of texts.
func Strings[T ~string](name string, v *[]T) Field {
	return Field{
		name: name, empty: len(*v) == 0,
		write: func(b []byte) []byte {
			b = append(b, '[')
			for _, s := range *v {
				b = appendString(separate(b), string(s))
			}
			return append(b, ']')
		},
		read: func(r *reader) {
			*v = []T{}
			r.list("[", "]", func() { *v = append(*v, T(r.text())) })
		},
	}
}

// Bytes is a field that is text in base64.
func Bytes(name string, v *[]byte) Field {
	return Field{
		name: name, empty: len(*v) == 0,
		write: func(b []byte) []byte { return append(base64.StdEncoding.AppendEncode(append(b, '"'), *v), '"') },
		read: func(r *reader) {
			var err error
			*v, err = base64.StdEncoding.DecodeString(r.text())
			r.require(err == nil)
		},
	}
}

// Object is a field that has fields of its own.
func Object(name string, fields []Field) Field {
	return Field{
		name:  name,
		write: func(b []byte) []byte { return Append(b, fields) },
		read:  func(r *reader) { r.object(fields) },
	}
}
