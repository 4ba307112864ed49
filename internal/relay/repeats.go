package relay

import "bytes"

// repeats reads a control message that comes ten times a second, and is mostly the same as the last.
// What the messages point to is shared among them, and must not be changed.
type repeats[T any] struct {
	body    []byte
	message T
}

// decode is the function of that name, but parses only a message that differs from the last.
func (rs *repeats[T]) decode(r *Relay, body []byte) (message T, ok bool) {
	if len(body) > 0 && bytes.Equal(body, rs.body) {
		return rs.message, true
	}
	if message, ok = decode[T](r, body); ok {
		rs.body, rs.message = append(rs.body[:0], body...), message
	}
	return message, ok
}
