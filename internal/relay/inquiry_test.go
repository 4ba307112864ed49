package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestWithoutTheBusEveryPeerOfAFleetIsSoonAskedAboutANewPublisher(t *testing.T) {
	b := newBench(10)
	for n := range 57 {
		b.hear(session.Address(fmt.Sprint("peer", n)), 100)
	}
	b.run(10 * time.Second)
	b.shown(2*time.Second, b.stock('l'))
	for _, peer := range b.Peers() {
		if !b.dialled[peer] {
			t.Fatalf("%s has not been asked", peer)
		}
	}
}
