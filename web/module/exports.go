//go:build wasm

package main

import (
	"math/rand/v2"
	"strings"
	"time"
	"unsafe"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/player"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

var (
	players = map[uint32]*player.Player{}
	network player.Network
	wall    player.Wall
	// inbox holds a call's datagram, or its lines of text.
	inbox [16 << 10]byte
)

// origin keeps the page's first moments clear of the zero Instant, which means never.
const origin = units.Instant(time.Hour)

func instant(ms float64) units.Instant { return origin + units.Instant(ms*1e6) }

func milliseconds(t units.Instant) float64 { return float64(t-origin) / 1e6 }

func lines(size uint32) []string { return strings.Split(string(inbox[:size]), "\n") }

//go:wasmexport inbox
func inboxAddress() unsafe.Pointer { return unsafe.Pointer(&inbox) }

// start reads a camera, and then relays.
//
//go:wasmexport start
func start(id uint32, now float64, size uint32, delay float64) {
	text := lines(size)
	c := player.Config{Camera: text[0], Relays: addresses(text[1:]), Network: &network, Wall: &wall, Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
	c.Delay = time.Duration(delay * 1e6)
	players[id] = player.New(instant(now), c, browser(id))
}

// learn reads relays.
//
//go:wasmexport learn
func learn(id, size uint32) { players[id].Learn(addresses(lines(size))) }

func addresses(text []string) (relays []session.Address) {
	for _, relay := range text {
		relays = append(relays, session.Address(relay))
	}
	return relays
}

//go:wasmexport stop
func stop(id uint32) {
	players[id].Close()
	delete(players, id)
}

//go:wasmexport prefer
func prefer(id, highest uint32, reports bool) { players[id].Prefer(media.Layer(highest), reports) }

//go:wasmexport allowDelay
func allowDelay(id uint32, delay float64) { players[id].AllowDelay(time.Duration(delay * 1e6)) }

//go:wasmexport put
func put(id uint32, now float64, place, fits uint32) {
	players[id].Put(instant(now), player.Place(place), media.Layer(fits))
}

//go:wasmexport stepped
func stepped(id uint32, now float64, connection, step uint32) {
	players[id].Stepped(instant(now), session.ID(connection), player.Step(step))
}

// named reads what a connection's relay calls itself.
//
//go:wasmexport named
func named(id, connection, size uint32) {
	players[id].Named(session.ID(connection), session.Address(inbox[:size]))
}

// ended takes a refusal's HTTP status, or else zero, and reads a better relay and an error.
//
//go:wasmexport ended
func ended(id uint32, now float64, connection, status, size, retryAfterMs uint32) {
	if text := lines(size); status != 0 {
		players[id].Refused(instant(now), session.ID(connection), int(status), text[len(text)-1], session.Address(text[0]), time.Duration(retryAfterMs)*time.Millisecond)
	} else {
		players[id].Ended(instant(now), session.ID(connection))
	}
}

//go:wasmexport receive
func receive(id uint32, now, arrived float64, connection, size uint32) {
	players[id].Receive(instant(now), instant(arrived), session.ID(connection), inbox[:size])
}

//go:wasmexport advance
func advance(id uint32, wall, now float64) (next float64) {
	players[id].Clocks(instant(now), int64(wall)*1e6)
	return milliseconds(players[id].Advance(instant(now)))
}

//go:wasmexport draw
func draw(id uint32, now, wall, captured, delivered, credit float64) bool {
	return players[id].Draw(instant(now), int64(wall)*1e6, instant(captured), instant(delivered), time.Duration(credit*1e6))
}

//go:wasmexport captured
func captured(id uint32) float64 { return milliseconds(players[id].Picture().Captured) }

// movingUntil and liveUntil are negative for a picture that never was.
//
//go:wasmexport movingUntil
func movingUntil(id uint32) float64 { return milliseconds(players[id].Picture().MovingUntil) }

//go:wasmexport liveUntil
func liveUntil(id uint32) float64 { return milliseconds(players[id].Picture().LiveUntil) }
