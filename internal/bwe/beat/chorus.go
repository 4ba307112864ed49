package beat

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Subject begins the Bus subject on which each relay is asked the time.
const Subject = "time."

const (
	askEvery = 2 * time.Second
	// inTune is how far apart two clocks may be left.
	inTune = 10 * time.Millisecond
)

// Chorus keeps a relay on the cluster's beat when its wall clock is not.
//
// The beat needs no true time, only the same time. So every relay asks one, the
// lead, what its clock reads. The answer was true at some moment between the
// question and its return, which bounds the difference without supposing that
// both ways take as long. A clock that may be in tune is left alone, since NTP
// knows better. While the Bus is away the last correction stands.
type Chorus struct {
	Clock
	self session.Address
	bus  session.Bus

	asked  units.Instant // the question in hand
	offset time.Duration // what the lead's wall clock is ahead by, if that is beyond doubt
	doubt  time.Duration // half the round trip that found it
	wall   Clock
}

// call is a question, and with Wall set, its answer.
type call struct {
	From  session.Address `json:"from"`
	Asked units.Instant   `json:"asked"` // on the asker's own clock
	Wall  int64           `json:"wall,omitempty"`
}

// NewChorus starts answering other relays.
func NewChorus(self session.Address, bus session.Bus) *Chorus {
	bus.Subscribe(subjectOf(self))
	return &Chorus{self: self, bus: bus}
}

// Set says that the wall clock reads wall at now.
func (c *Chorus) Set(now units.Instant, wall time.Time) {
	c.wall.Set(now, wall)
	c.setOrigin(c.wall.origin().Add(-c.offset))
}

// Offset returns how far the wall clock has been found ahead of the lead's.
func (c *Chorus) Offset() time.Duration { return -c.offset }

// Ask asks the lead for the time, and returns when to ask again.
func (c *Chorus) Ask(now units.Instant, lead session.Address) units.Instant {
	if c.asked = now; lead == c.self {
		c.offset = 0
		c.setOrigin(c.wall.origin())
	} else {
		c.publish(lead, call{From: c.self, Asked: now})
	}
	return now.Add(askEvery)
}

// Heard takes a question or an answer from the Bus.
func (c *Chorus) Heard(now units.Instant, message []byte) error {
	var m call
	switch err := json.Unmarshal(message, &m); {
	case err != nil:
		return err
	case m.From == "":
		return errors.New("beat: a call must say which relay it is from")
	case m.Wall == 0:
		c.publish(m.From, call{From: c.self, Asked: m.Asked, Wall: int64(now - c.wall.origin())})
	case m.Asked == c.asked:
		c.answered(time.Duration(m.Wall)-now.Sub(c.wall.origin()), now.Sub(m.Asked))
	}
	return nil
}

// answered takes it that the lead is ahead by between least and least plus roundTrip.
func (c *Chorus) answered(least, roundTrip time.Duration) {
	doubt := roundTrip / 2
	agrees := func(offset time.Duration) bool { return (least + doubt - offset).Abs() <= doubt+inTune }
	if agrees(c.offset) && (c.offset == 0 || doubt >= c.doubt) {
		return // a slower answer is no better
	}
	if c.offset, c.doubt = least+doubt, doubt; agrees(0) {
		c.offset = 0
	}
	c.setOrigin(c.wall.origin().Add(-c.offset))
}

func (c *Chorus) publish(to session.Address, m call) {
	message, _ := json.Marshal(m) // its types cannot fail
	c.bus.Publish(subjectOf(to), message)
}

// subjectOf spells a relay's address in the letters that a subject may have.
func subjectOf(relay session.Address) string {
	return fmt.Sprintf("%s%08x", Subject, crc32.ChecksumIEEE([]byte(relay)))
}
