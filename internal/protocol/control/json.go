//go:build !wasm

package control

import "encoding/json"

// AppendJSON appends a message of any JSON kind to b. A viewer has [Append] instead.
func AppendJSON(b []byte, kind Kind, message any) []byte {
	body, err := json.Marshal(message)
	if err != nil {
		panic("control: " + err.Error()) // only a bug in a message's type can cause this
	}
	return appendPadded(b, kind, body)
}
