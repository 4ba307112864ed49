package link

import (
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestAWebSocketIsTappedMessageByMessageAndItsVideoAgainWhenResent(t *testing.T) {
	var asked string
	var sizes []int
	g := &Gateway{WatchUpgrade: func(_, target string) Tap {
		asked = target
		return func(_ units.Instant, _ Heading, message []byte) { sizes = append(sizes, len(message)) }
	}}
	r := reflection{upgradeSpy: upgradeSpy{stream: &stream{gateway: g}}}
	greeting := []byte("HTTP/1.1 101 Switching Protocols\r\n\r\n\x81\x02{}")
	video := append([]byte{0x82, 126, 1, 0, 0x80, 96}, make([]byte, 254)...)
	pong := append([]byte{0x82, 12, 0x82, 204}, make([]byte, 10)...)
	videoAt, pongAt := uint32(len(greeting)), uint32(len(greeting)+len(video))

	r.watch(0, Up, 0, []byte("GET /watch/mast HTTP/1.1\r\n\r\n"))
	r.watch(0, Down, 0, greeting)
	r.watch(0, Down, videoAt, video[:3]) // cut inside its length
	r.watch(0, Down, videoAt+3, slices.Concat(video[3:], pong))
	r.watch(0, Down, pongAt, pong)
	r.watch(0, Down, videoAt, video)
	if want := []int{256, 12, 0}; asked != "/watch/mast" || !slices.Equal(sizes, want) {
		t.Errorf("for %q it saw messages of %v bytes, want %v", asked, sizes, want)
	}
}
