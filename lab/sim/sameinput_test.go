package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// noting is a relay whose input is written down, with the times on its own clock.
type noting struct {
	session.Server
	input *[]string
}

func (n noting) Receive(now, arrived units.Instant, id session.ID, datagram []byte) {
	*n.input = append(*n.input, fmt.Sprintf("at %d, since %d, on %d: %x", now, arrived, id, datagram))
	n.Server.Receive(now, arrived, id, datagram)
}

func (r *relay) noteInput(input *[]string) { r.machine = noting{r.process, input} }

// requireSameInput holds that two situations brought the same bytes at the same times.
func requireSameInput(t *testing.T, twins [2][]string) {
	t.Helper()
	if len(twins[0]) == 0 || !slices.Equal(twins[0], twins[1]) {
		t.Errorf("the relays could tell the two apart, by their %d and %d datagrams", len(twins[0]), len(twins[1]))
	}
}
