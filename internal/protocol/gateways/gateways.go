// Package gateways has what a gateway tells the relays of itself. It travels as a parameter of the gateway's requests for revocations.
package gateways

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"unicode"
	"unicode/utf8"
)

// Parameter names a Report, as JSON, in a request's query.
const Parameter = "gateway"

const mostBytes, longestName = 2048, 100

// State says whether a gateway takes new pilots, and if not, why.
type State string

// A gateway says one of these.
const (
	Ready    State = "ready"
	Full     State = "full"
	CutOff   State = "cut_off" // none of its cameras reaches a relay
	Draining State = "draining"
	Stopped  State = "stopped"
)

// Silent is the state of a gateway that no relay has heard lately.
const Silent State = "silent"

// Report is one gateway, with all its processes. Nothing proves it but a token that may publish.
type Report struct {
	Name    string `json:"name"`
	Zone    string `json:"zone,omitempty"`
	State   State  `json:"state"`
	Version string `json:"version"`
	// Cores is how many it plans to use, and Room is how many of those are not promised.
	Cores float64 `json:"cores"`
	Room  float64 `json:"room"`
	// Of its Pilots, Decoders are being decoded, CutOff reach no relay, and Draining are held by a process that takes no new pilot.
	Pilots   int `json:"pilots"`
	Decoders int `json:"decoders"`
	CutOff   int `json:"cut_off"`
	Draining int `json:"draining"`
	// Processes is more than 1 after an upgrade, until the older ones have drained.
	Processes int        `json:"processes"`
	Recording *Recording `json:"recording,omitempty"`
}

// Recording is how a gateway's is doing.
type Recording struct {
	UnsavedMs int64   `json:"unsaved_ms"`            // for so long has some video waited in memory
	UnsentMs  int64   `json:"unsent_ms"`             // of one camera's video, which the store lacks
	LostAgoMs int64   `json:"lost_ago_ms,omitempty"` // since a frame was last not recorded, if any was not
	DiskFree  float64 `json:"disk_free"`             // from 0 to 1
}

// CheckName says why a text cannot be a gateway's name.
func CheckName(name string) error {
	if name == "" || len(name) > longestName || !utf8.ValidString(name) || slices.ContainsFunc([]rune(name), unicode.IsControl) {
		return fmt.Errorf("a gateway's name is one line of 1 to %d bytes", longestName)
	}
	return nil
}

// Parse reads a Parameter. It keeps a state that it does not know, which a later release may send.
func Parse(text string) (r Report, err error) {
	if len(text) > mostBytes {
		return r, errors.New("a gateway's report is too long")
	}
	if err := json.Unmarshal([]byte(text), &r); err != nil {
		return r, err
	}
	if max(len(r.Zone), len(r.State), len(r.Version)) > longestName {
		return r, errors.New("a gateway's zone, state or version is too long")
	}
	return r, CheckName(r.Name)
}
