package gateway

import (
	"math"
	"testing"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/transcode"
)

func TestAGatewayTakesOnNoMoreThanItsCoresHold(t *testing.T) {
	usual := transcode.UsualCores(client.VP8, nil)
	fleet := func(cores float64, pilots, watched, strained int) room {
		return room{cores, usual, pilots, watched, strained, float64(pilots) * restingCores["rtmp"], float64(watched) * usual, 0, Memory{}, 0}
	}
	for _, tc := range []struct {
		rule           string
		room           room
		pilot, decoder error
	}{
		{"three cores hold fifty, and one that is watched", fleet(3, 49, 0, 0), nil, nil},
		{"some room is kept for watching", fleet(3, 140, 0, 0), errFull, nil},
		{"those that are watched fill it", fleet(3, 3, 2, 0), errFull, errFull},
		{"the smallest takes one", fleet(0.1, 0, 0, 0), nil, nil},
		{"decoders with no time to spare show that it is full", fleet(16, 4, 4, 2), errStrained, errStrained},
		{"one heavy stream does not", fleet(16, 4, 1, 1), nil, nil},
	} {
		if pilot, decoder := tc.room.forPilot("rtmp"), tc.room.forDecoder(0, usual); pilot != tc.pilot || decoder != tc.decoder {
			t.Errorf("%s: a pilot: %v; a decoder: %v", tc.rule, pilot, decoder)
		}
	}
}

func TestRecordedPicturesAreCheckedWithHalfOfTheIdleCores(t *testing.T) {
	for _, tc := range []struct {
		room
		want float64
	}{
		{room{cores: 10}, 5},
		{room{cores: 10, resting: 1, decoding: 5}, 2},
		{room{cores: 10, decoding: 9}, 1},
		{room{cores: 10, decoding: 2, watched: 2, strained: 2}, 1},
	} {
		if got := tc.forChecking(); math.Abs(got-tc.want) > 0.01 {
			t.Errorf("%+v has %.2f cores for that", tc.room, got)
		}
	}
}
