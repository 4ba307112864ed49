package overview

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
)

func TestAViewerWithNoNameIsFoundByItsAddress(t *testing.T) {
	vs := Viewers{}.Next(time.Unix(0, 0), "a", []relay.ViewerState{{Session: 1, Remote: office}, {Session: 2}}, func(session.ID) (string, string) { return "", "" })
	if got := vs.Count(Filter{Name: office.String()}); got != 1 {
		t.Errorf("%v finds %d viewers", office, got)
	}
}
