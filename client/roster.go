package client

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// A relay names only four others as it serves. A client that knew of no more would be stranded when those were gone.

const (
	// The rest are asked for after rosterAfter, which keeps that clear of the first picture and the standby's handshake.
	rosterAfter = 3 * time.Second
	// They are asked for again after rosterEvery, or after rosterAgain if that failed.
	rosterEvery, rosterAgain = 5 * time.Minute, 15 * time.Second
)

// rostered is a machine that can be told of all the cluster's relays.
type rostered interface {
	session.Machine
	// Informant returns a relay that may know of more than it has named, or "".
	Informant() session.Address
	Enlist(relays []session.Address)
}

// keepRoster tells the machine of the cluster's relays, until the client stops.
func (c *connection) keepRoster(machine rostered) {
	for wait := rosterAfter; ; {
		select {
		case <-time.After(wait):
			wait = c.callRoll(machine)
		case <-c.life.Done():
			return
		}
	}
}

// callRoll returns how long to wait before the next.
func (c *connection) callRoll(machine rostered) time.Duration {
	var informant session.Address
	if c.do(func(units.Instant) { informant = machine.Informant() }) != nil || informant == "" {
		return rosterAfter
	}
	var list struct{ Relays []string }
	token := c.dialer.token()
	if c.dialer.Get(c.life, informant, "/api/relays", token, &list) != nil {
		return rosterAgain
	}
	relays, err := whip.ParseAddresses(list.Relays)
	if err != nil || c.do(func(units.Instant) { machine.Enlist(relays) }) != nil {
		return rosterAgain
	}
	return rosterEvery
}
