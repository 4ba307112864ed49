package client

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/session"
)

// lastOffer is a Shell that only keeps what it was last asked to dial.
type lastOffer struct {
	session.Shell
	session.Request
}

func (o *lastOffer) Dial(_ session.Address, request session.Request) session.ID {
	o.Request = request
	return 1
}

func TestAPublisherIsNoYoungerForHavingSlept(t *testing.T) {
	var offer lastOffer
	asleep := 9 * time.Hour // before it began
	shell := newAging(&offer, func() time.Duration { return asleep })
	asleep += time.Hour
	if shell.Dial("a", session.Request{Run: 1, Age: time.Minute}); offer.Age != time.Hour+time.Minute {
		t.Errorf("after a minute awake and an hour asleep, it says that it is %v old", offer.Age)
	}
}
