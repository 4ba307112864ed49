package player

import "github.com/steadycast/steadycast/internal/protocol/session"

// KeepSubflows implements session.SubflowDialer, if the browser does.
func (cs *carriers) KeepSubflows(id session.ID, count int) {
	browser, can := cs.browser.(session.SubflowDialer)
	if c := cs.call(id); can && c != nil && c.open {
		browser.KeepSubflows(c.attempts[0].id, count)
	}
}

// Spread implements session.SubflowDialer.
func (cs *carriers) Spread(id session.ID, datagram []byte) {
	browser, can := cs.browser.(session.SubflowDialer)
	if c := cs.call(id); can && c != nil && c.open {
		browser.Spread(c.attempts[0].id, datagram)
	} else {
		cs.Send(id, datagram, nil)
	}
}
