package relay

import (
	"bytes"
	"encoding/json"
)

// repeats reads a control message that comes ten times a second, and is mostly the same as the last.
// What the messages point to is shared among them, and must not be changed.
type repeats[T any] struct {
	body    []byte
	message T
}

// parse parses only a message that differs from the last.
func (rs *repeats[T]) parse(body []byte) (_ T, ok bool) {
	if len(body) > 0 && bytes.Equal(body, rs.body) {
		return rs.message, true
	}
	var message T
	if ok = json.Unmarshal(body, &message) == nil; ok {
		rs.body, rs.message = append(rs.body[:0], body...), message
	}
	return message, ok
}

// decode is parse, and counts a message that is bad.
func (rs *repeats[T]) decode(r *Relay, body []byte) (message T, ok bool) {
	if message, ok = rs.parse(body); !ok {
		r.counts.BadMessages++
	}
	return message, ok
}
