package durable

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"
	"strconv"
)

// Sealed is a record whose JSON, an object with at least one field, ends with a checksum of the rest.
// A reader that knows nothing of that passes over it, and a record that has none is taken as it is.
type Sealed[T any] struct{ Record T }

const checksumField = `,"crc":`

// MarshalJSON adds the checksum.
func (s Sealed[T]) MarshalJSON() ([]byte, error) {
	text, err := json.Marshal(s.Record)
	if err != nil {
		return nil, err
	}
	fields := text[:len(text)-1]
	return fmt.Appendf(fields, "%s%d}", checksumField, crc32.ChecksumIEEE(fields)), nil
}

// UnmarshalJSON checks it.
func (s *Sealed[T]) UnmarshalJSON(text []byte) error {
	if at := bytes.LastIndex(text, []byte(checksumField)); at >= 0 {
		if string(text[at+len(checksumField):len(text)-1]) != strconv.FormatUint(uint64(crc32.ChecksumIEEE(text[:at])), 10) {
			return errors.New("a record does not match its checksum")
		}
	}
	return json.Unmarshal(text, &s.Record)
}

// Records is a JSON list of Sealed ones.
type Records[T any] []T

// MarshalJSON seals each.
func (rs Records[T]) MarshalJSON() ([]byte, error) {
	sealed := make([]Sealed[T], len(rs))
	for i, r := range rs {
		sealed[i].Record = r
	}
	return json.Marshal(sealed)
}

// UnmarshalJSON fails if any is damaged. Salvage finds the others.
func (rs *Records[T]) UnmarshalJSON(text []byte) error {
	var sealed []Sealed[T]
	if err := json.Unmarshal(text, &sealed); err != nil {
		return err
	}
	*rs = slices.Grow((*rs)[:0], len(sealed))
	for _, s := range sealed {
		*rs = append(*rs, s.Record)
	}
	return nil
}

// Salvage returns the records that are whole in damaged JSON. It finds them by the name of their first field,
// which no string can imitate, since a string's quotes are escaped.
func Salvage[T any](text []byte, firstField string) (whole Records[T]) {
	opening := []byte(`{"` + firstField + `":`)
	for _, rest := range bytes.Split(text, opening)[1:] {
		var s Sealed[T]
		if json.NewDecoder(bytes.NewReader(slices.Concat(opening, rest))).Decode(&s) == nil {
			whole = append(whole, s.Record)
		}
	}
	return whole
}

// ReadList returns each record that is whole in a File which is one JSON list, and an error if that is not all.
func ReadList[T any](f *File, firstField string) (records Records[T], err error) {
	err = f.Read(func(in io.Reader) error {
		text, err := io.ReadAll(in)
		var whole Records[T]
		if err = cmp.Or(err, json.Unmarshal(text, &whole)); err != nil {
			whole = Salvage[T](text, firstField)
		}
		records = append(records, whole...)
		return err
	})
	return records, err
}

// WriteList makes a File such a list.
func WriteList[T any](f *File, records Records[T]) error {
	return f.Replace(func(w io.Writer) error { return json.NewEncoder(w).Encode(records) })
}

// WriteListWith is WriteList, with more records that are Sealed and encoded already.
func WriteListWith[T any](f *File, records Records[T], more iter.Seq[[]byte]) error {
	list, err := records.MarshalJSON()
	if err != nil {
		return err
	}
	return f.Replace(func(w io.Writer) error {
		out, empty := bufio.NewWriterSize(w, 64<<10), len(records) == 0
		out.Write(list[:len(list)-1]) // Flush returns the first error of any write
		for record := range more {
			if !empty {
				out.WriteByte(',')
			}
			empty = false
			out.Write(record)
		}
		out.WriteString("]\n")
		return out.Flush()
	})
}
