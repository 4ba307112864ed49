package client

import (
	"time"

	"github.com/steadycast/steadycast/internal/session"
)

// aging is a Shell that adds to a publisher's age the time that its machine has
// slept, which its own clock leaves out. It would otherwise wake as the younger of
// two, and take the name from one that began meanwhile. The wall clock would not
// do: a camera with no battery steps it by years, and would then lose its name.
type aging struct {
	session.Shell
	asleep func() time.Duration
	before time.Duration // the publisher began
}

func newAging(shell session.Shell, asleep func() time.Duration) aging {
	return aging{shell, asleep, asleep()}
}

// Dial implements session.Shell.
func (a aging) Dial(relay session.Address, request session.Request) session.ID {
	request.Age += max(a.asleep()-a.before, 0)
	return a.Shell.Dial(relay, request)
}
