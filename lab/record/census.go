package record

import "fmt"

// Census passes events on, and finds the relays whose own record is missing. It is for one goroutine.
type Census struct {
	Sink
	sent, delivered []bool // by relay
}

// NewCensus returns one for a run with so many relays.
func NewCensus(to Sink, relays int) *Census {
	return &Census{Sink: to, sent: make([]bool, relays), delivered: make([]bool, relays)}
}

// Send implements Sink.
func (c *Census) Send(e Send) {
	c.sent[e.Relay] = true
	c.Sink.Send(e)
}

// Deliver implements Sink.
func (c *Census) Deliver(e Delivery) {
	c.delivered[e.Relay] = true
	c.Sink.Deliver(e)
}

// Err names a relay whose frames were delivered, though nothing says that it sent any.
func (c *Census) Err() error {
	for relay, delivered := range c.delivered {
		if delivered && !c.sent[relay] {
			return fmt.Errorf("frames of relay %d were delivered, but it has no send line; give the record of every machine", relay)
		}
	}
	return nil
}
