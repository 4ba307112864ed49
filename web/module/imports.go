//go:build wasm

package main

import (
	"unsafe"

	"github.com/steadycast/steadycast/internal/clients/player"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// browser is one player's part of the worker, and a player.Browser.
type browser uint32

//go:wasmimport browser dial
func dial(id uint32, carrier, relay string, insist, standby bool, starts uint32, failover bool) (connection uint32)

func (b browser) Dial(carrier player.Carrier, relay session.Address, request session.Request) session.ID {
	return session.ID(dial(uint32(b), carrier.String(), string(relay), request.Insist, request.Purpose == session.Standby, uint32(request.Starts), request.Purpose == session.Failover))
}

//go:wasmimport browser keep
func keep(id uint32, relay string)

func (b browser) Keep(relay session.Address) { keep(uint32(b), string(relay)) }

//go:wasmimport browser send
func send(id, connection uint32, datagram string)

var outbox []byte

func (b browser) Send(connection session.ID, head, body []byte) {
	outbox = append(append(outbox[:0], head...), body...)
	send(uint32(b), uint32(connection), lend(outbox))
}

//go:wasmimport browser spread
func spread(id, connection uint32, datagram string)

func (b browser) Spread(connection session.ID, datagram []byte) {
	spread(uint32(b), uint32(connection), lend(datagram))
}

//go:wasmimport browser keepSubflows
func keepSubflows(id, connection, count uint32)

func (b browser) KeepSubflows(connection session.ID, count int) {
	keepSubflows(uint32(b), uint32(connection), uint32(count))
}

var _ session.SubflowDialer = browser(0)

//go:wasmimport browser close
func hangUp(id, connection uint32)

func (b browser) Close(connection session.ID) { hangUp(uint32(b), uint32(connection)) }

//go:wasmimport browser decode
func decode(id uint32, data, lines string, keyframe bool, layer int32, captured, credit float64, run, timestamp uint32, delayed bool, telemetry string, measured float64, byArrival bool, rotation int32) bool

func (b browser) Decode(f media.Frame) bool {
	lines := lendLines(f.Codec.String(), f.Origin.Basis.String(), f.Origin.Name)
	return decode(uint32(b), lend(f.Data), lines, f.Keyframe, int32(f.Layer), milliseconds(f.Captured), float64(f.Credit)/1e6, f.Origin.Run, uint32(f.Timestamp), f.Grace > 0,
		f.Telemetry.JSON, float64(f.Telemetry.Age.Milliseconds()), f.Telemetry.ByArrival, int32(f.Rotation.Degrees()))
}

//go:wasmimport browser tell
func tell(id, connection, why, failovers uint32, silent, denied, contested bool, lines string)

func (b browser) Tell(s player.State) {
	lines := lendLines(string(s.Relay), string(s.Standby), s.Refusal, s.Headline, s.Cause, s.Reduced, s.Notice, s.Rival.Name)
	tell(uint32(b), uint32(s.Connection), uint32(s.Why), uint32(s.Failovers), s.Silent, s.Denied, s.Rival.Sending, lines)
}

// lendLines passes several strings as one. Only the last may hold a newline.
func lendLines(lines ...string) string {
	outbox = outbox[:0]
	for _, line := range lines {
		outbox = append(append(outbox, line...), '\n')
	}
	return lend(outbox[:len(outbox)-1])
}

//go:wasmimport browser report
func report(id uint32, status string)

func (b browser) Report(status []byte) { report(uint32(b), lend(status)) }

// loadRest is called by the stubs that web/module/build puts in place of the code that a first picture does not need.
//
//go:wasmimport browser loadRest
func loadRest()

// keepLoadRest is never called. Without it the linker would leave that import out.
//
//go:wasmexport keepLoadRest
func keepLoadRest() { loadRest() }

// lend passes bytes for the length of a call. A string crosses as an address and a size, and a slice cannot.
func lend(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
