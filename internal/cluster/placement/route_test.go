package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestTheFirstFewAreThoseOfTheWholeOrder(t *testing.T) {
	var fleet Fleet
	for size := range 40 {
		fleet = append(fleet, Relay{Address: session.Address(fmt.Sprint("relay-", size))})
		camera, origin := fmt.Sprint("camera-", size), fleet[size/2].Address
		order := Order(camera, fleet.Addresses())
		if got := Best(camera, fleet, nil, 4).Addresses(); !slices.Equal(got, order[:min(len(order), 4)]) {
			t.Errorf("the best of %v are %v", order, got)
		}
		order = append([]session.Address{origin}, slices.DeleteFunc(order, func(r session.Address) bool { return r == origin })...)
		if got := Route(camera, origin, fleet.Addresses(), 4); !slices.Equal(got, order[:min(len(order), 4)]) {
			t.Errorf("the route of %v is %v", order, got)
		}
	}
}
