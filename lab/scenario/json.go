package scenario

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/steadycast/steadycast/lab/netem"
)

// stored is a Scenario in JSON, where each trace appears once, under its name.
type stored struct {
	*fields
	Traces map[string][]uint32 `json:"traces,omitempty"`
}

// fields is a Scenario without its methods.
type fields Scenario

// MarshalJSON implements json.Marshaler.
func (s Scenario) MarshalJSON() ([]byte, error) {
	out := stored{(*fields)(&s), map[string][]uint32{}}
	s.Links = slices.Clone(s.Links)
	for i := range s.Links {
		if link := &s.Links[i]; link.Spec.Trace != nil {
			out.Traces[link.Trace], link.Spec.Trace = link.Spec.Trace.Chances(), nil
		}
	}
	return json.Marshal(out)
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Scenario) UnmarshalJSON(text []byte) error {
	in := stored{fields: (*fields)(s)}
	err := json.Unmarshal(text, &in)
	if err != nil {
		return err
	}
	traces := map[string]*netem.Trace{"": nil}
	for i := range s.Links {
		link := &s.Links[i]
		if _, made := traces[link.Trace]; !made {
			if traces[link.Trace], err = netem.NewTrace(in.Traces[link.Trace]); err != nil {
				return fmt.Errorf("trace %s: %w", link.Trace, err)
			}
		}
		link.Spec.Trace = traces[link.Trace]
	}
	return nil
}
