package client

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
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

// longestSleep tells a sleep from the setting of a wall clock that began at some fixed date.
const longestSleep = 30 * 24 * time.Hour

// sleepMeter returns a function that says how long the machine has slept since now: how far
// its uptime has outrun Go's clock. Only where there is no uptime does it go by the wall clock's leaps forward.
func sleepMeter(uptime func() (time.Duration, bool), clocks func() (units.Instant, int64)) func() time.Duration {
	var slept time.Duration
	upThen, _ := uptime()
	then, wallThen := clocks()
	return func() time.Duration {
		up, known := uptime()
		now, wall := clocks()
		if known {
			return up - upThen - now.Sub(then)
		}
		if leap := time.Duration(wall-wallThen) - now.Sub(then); leap > 0 && leap < longestSleep {
			slept += leap
		}
		then, wallThen = now, wall
		return slept
	}
}
