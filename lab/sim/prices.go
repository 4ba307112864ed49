package sim

import "time"

// prices is the time that a relay's work takes on one core.
type prices struct {
	turn   time.Duration // waking, looking at the sockets and going to sleep
	report time.Duration // reading any datagram but video, and acting on it
	packet time.Duration // reading or writing one of video, with its cipher
	train  time.Duration // sending one session whatever has gathered for it, besides each packet's price
	steps  [stepKinds]time.Duration
}

// step is a kind of work in a handshake.
type step uint8

const (
	freeStep step = iota
	tlsStep
	offerStep
	helloStep
	finishedStep
	requestStep // any other over HTTP
	stepKinds
)

// measured is for a core of an AMD EPYC virtual machine, with garbage collection spread over the rest.
// docs/reference/lab.md derives each price from the figures of steadycast bench in docs/performance.md.
var measured = prices{
	turn: 43 * time.Microsecond, report: 14 * time.Microsecond, packet: 2400 * time.Nanosecond, train: 13 * time.Microsecond,
	steps: [stepKinds]time.Duration{
		tlsStep: 800 * time.Microsecond, offerStep: 300 * time.Microsecond, requestStep: 300 * time.Microsecond,
		helloStep: 550 * time.Microsecond, finishedStep: 550 * time.Microsecond,
	},
}

// at returns the prices on a core of which the relay gets some share.
func (p prices) at(share float64) prices {
	slowed := func(d time.Duration) time.Duration { return time.Duration(float64(d) / share) }
	p.turn, p.report, p.packet, p.train = slowed(p.turn), slowed(p.report), slowed(p.packet), slowed(p.train)
	for i := range p.steps {
		p.steps[i] = slowed(p.steps[i])
	}
	return p
}
