package client

import (
	"cmp"

	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

// reason says in plain words why there is no picture, or no better one.
func reason(s viewer.Stats) string {
	switch {
	case s.Relay == "":
		return cmp.Or(detail(s.Refusal), "connecting")
	case s.Frozen && !s.Answering: // what it last said is out of date
		return "no answer is coming from the relay"
	case s.Frozen && onlyLowers(s.Why):
		return control.Undelivered.String()
	}
	return control.Status{Why: s.Why, Source: s.Source}.Reason()
}

// onlyLowers reports whether a reason is one for a lower layer, and none for a picture that has stopped.
func onlyLowers(why control.Why) bool {
	switch why {
	case control.Link, control.Unsteady, control.Shared, control.MaybeShared, control.CameraLink, control.RelayLink, control.RelayBusy, control.Capped:
		return true
	}
	return false
}
