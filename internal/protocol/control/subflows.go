package control

import "github.com/steadycast/steadycast/internal/base/tinyjson"

// Subflows is how many connections a relay would like a viewer on a WebSocket to have, beside its first.
type Subflows struct {
	Count int `json:"count"`
}

// ParseSubflows reads the body of a KindSubflows message.
func ParseSubflows(body []byte) (s Subflows, err error) {
	err = tinyjson.Parse(body, []tinyjson.Field{tinyjson.Int("count", &s.Count)})
	return s, err
}
