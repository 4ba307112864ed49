package feed_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/lab/netem"
)

// Whatever a viewer says, its feed costs the relay no more than a few honest
// ones, and the camera no more than a keyframe a second.
const (
	mostSent     = 8 * 3700 * kbps
	firstFewKeys = 4
)

// bounded runs the rig, and fails the test if the feed exceeds those limits.
func (r *rig) bounded(d time.Duration) units.Bitrate {
	sent, keyframes := r.sent, r.keyframes
	r.run(d)
	rate := (r.sent - sent).Over(d)
	if asked := r.keyframes - keyframes; rate > mostSent || asked > firstFewKeys+int(d/second) {
		r.t.Errorf("sent %v and asked for %d keyframes in %v", rate, asked, d)
	}
	return rate
}

// retell returns a forger that passes each report's packets through a new Recorder.
func retell(arrival func(n int64, at time.Duration) (time.Duration, bool)) func([]byte) [][]byte {
	var report wire.Report
	var forged wire.Recorder
	var n int64
	return func(honest []byte) (reports [][]byte) {
		_ = report.Parse(honest) // it is the rig's own
		for i, a := range report.Arrivals {
			n = wire.Unwrap(n, report.Base+uint16(i))
			if at, arrived := arrival(n, a.At); arrived {
				forged.Record(uint16(n), start.Add(at))
			}
		}
		for forged.Pending() {
			reports = append(reports, forged.Append(nil, videoSSRC))
		}
		return reports
	}
}

func nackAll(r *rig) []byte {
	seqs := make([]uint16, 500)
	for i := range seqs {
		seqs[i] = uint16(r.end) + uint16(i) - 450
	}
	return wire.AppendNACK(nil, videoSSRC, seqs)
}

func TestALiarGetsABoundedAmountMore(t *testing.T) {
	type forger = func([]byte) [][]byte
	adding := func(extra func(*rig) []byte) func(*rig) forger {
		return func(r *rig) forger {
			return func(report []byte) [][]byte { return append(slices.Repeat([][]byte{extra(r)}, 5), report) }
		}
	}
	timing := func(arrival func(int64, time.Duration) (time.Duration, bool)) func(*rig) forger {
		return func(*rig) forger { return retell(arrival) }
	}
	random := rand.New(rand.NewPCG(1, 1))
	for lie, forge := range map[string]func(*rig) forger{
		"all arrived at one instant": timing(func(int64, time.Duration) (time.Duration, bool) { return 0, true }),
		"time runs backward":         timing(func(_ int64, at time.Duration) (time.Duration, bool) { return -at, true }),
		"time runs fast":             timing(func(_ int64, at time.Duration) (time.Duration, bool) { return 3 * at, true }),
		"arrivals are hours apart": timing(func(_ int64, at time.Duration) (time.Duration, bool) {
			return time.Duration(random.Int64N(1 << 45)), true
		}),
		"a quarter was lost":         timing(func(n int64, at time.Duration) (time.Duration, bool) { return at, n%4 != 0 }),
		"nearly all was lost":        timing(func(n int64, at time.Duration) (time.Duration, bool) { return at, n%10 == 0 }),
		"it needs everything again":  adding(nackAll),
		"it always needs a keyframe": adding(func(*rig) []byte { return wire.AppendPLI(nil, videoSSRC) }),
		"it keeps changing its mind": adding(func(r *rig) []byte {
			return control.AppendJSON(nil, control.KindWish, control.Wish{Cap: media.Layer(r.now.Sub(start) / (100 * ms) % 3)})
		}),
		"it needs everything again, and acknowledges nothing": func(r *rig) forger {
			return func([]byte) [][]byte { return [][]byte{nackAll(r)} }
		},
	} {
		t.Run(lie, func(t *testing.T) {
			r := newRig(t, link(100_000*kbps))
			r.run(15 * second)
			r.forge = forge(r)
			t.Log("sent", r.bounded(20*second))
		})
	}
}

func TestOnePacketIsRepairedOnlyAFewTimes(t *testing.T) {
	layer := media.Base
	r := newRig(t, netem.Spec{Delay: ms}, fixed(&layer))
	r.run(2 * second)
	r.mute = true
	r.run(50 * ms)
	nack := wire.AppendNACK(nil, videoSSRC, []uint16{uint16(r.end - 1)})
	for range 400 {
		r.tell(nack)
		r.run(ms)
	}
	if r.Counts.Repair == 0 || r.Counts.Repair > 8*700 {
		t.Errorf("sent %d bytes to repair a packet of 700", r.Counts.Repair)
	}
}

func TestAReportOfPacketsNeverSentIsCountedAndIgnored(t *testing.T) {
	r := newRig(t, link(400*kbps))
	r.run(2 * second)
	var forged wire.Recorder
	forged.Record(20_000, r.now)
	r.tell(forged.Append(nil, videoSSRC))
	if got := r.watch(2 * second); !got.steadyOn(media.Base) || r.Counts.BadReports != 1 {
		t.Errorf("saw %+v, with counts of %+v", got, *r.Counts)
	}
}

func TestAForgedProofCostsItsForgerOnlyAMoment(t *testing.T) {
	t.Parallel()
	fast := newRig(t, link(50_000*kbps), steered)
	fast.ping(1, fast.now, lease)
	fast.run(20 * second)

	r := newRig(t, link(600*kbps), steered)
	r.tell(control.AppendJSON(nil, control.KindProof, control.Proof{Layer: top, Link: fast.proof.Link}))
	for range 20 {
		r.ping(1, r.now, lease)
		r.run(250 * ms)
	}
	if got := r.watch(10 * second); !got.steadyOn(media.Base) {
		t.Errorf("after 5 s, saw %+v", got)
	}
}

func FuzzProof(f *testing.F) {
	for _, fill := range []byte{0, 1, 2, 0x7f, 0x80, 0xff} {
		f.Add(int8(fill), bytes.Repeat([]byte{fill}, 32))
		f.Add(int8(top), append([]byte{0xff, 0xff, 2}, bytes.Repeat([]byte{fill}, 32)...))
	}
	f.Fuzz(func(t *testing.T, layer int8, saved []byte) {
		r := newRig(t, link(100_000*kbps), steered)
		r.tell(control.AppendJSON(nil, control.KindProof, control.Proof{Layer: media.Layer(layer), Link: saved}))
		r.ping(1, r.now, lease)
		if r.bounded(3 * second); len(r.frames) == 0 || r.frames[0].layer > max(media.Layer(layer), media.Base) {
			t.Errorf("began with %+v", r.frames[:min(1, len(r.frames))])
		}
	})
}

// FuzzReceive mixes one datagram into an honest viewer's, again and again. Each
// time it is moved on to packets that were just sent, in case it is a report.
func FuzzReceive(f *testing.F) {
	var report wire.Recorder
	for n, at := range []time.Duration{0, ms, 7 * second, -second} {
		report.Record(uint16(2*n), start.Add(at))
	}
	for _, datagram := range [][]byte{
		report.Append(nil, videoSSRC),
		wire.AppendPLI(wire.AppendNACK(nil, videoSSRC, []uint16{0, 1, 9}), videoSSRC),
		control.Ping{Epoch: control.Farewell, Echo: control.StampAt(start), Lease: time.Hour}.Append(nil),
		control.AppendJSON(nil, control.KindWish, control.Wish{Cap: 127}),
		control.AppendJSON(nil, control.KindWish, control.Wish{Cap: -128}),
		control.AppendJSON(nil, control.KindStatus, struct{}{}),
	} {
		f.Add(datagram, false)
		f.Add(datagram, true)
	}
	f.Fuzz(func(t *testing.T, datagram []byte, isSteered bool) {
		var options []option
		if isSteered {
			options = append(options, steered)
		}
		r := newRig(t, link(100_000*kbps), options...)
		r.ping(1, r.now, lease)
		r.forge = func(honest []byte) [][]byte {
			moved := slices.Clone(datagram)
			if len(moved) >= 14 {
				copy(moved[12:14], honest[12:14])
			}
			return [][]byte{datagram, moved, honest, control.AppendJSON(nil, control.KindStatus, struct{}{})}
		}
		r.bounded(2 * second)
	})
}
