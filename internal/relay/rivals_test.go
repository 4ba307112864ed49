package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// Steered publishers on several relays are run by lab/sim, which has no stock ones.

// rival is a publisher whose frames end in its mark.
type rival struct {
	sender
	mark  byte
	stock bool
}

func (b *bench) stock(mark byte) *rival {
	id, _ := b.offer(session.Request{Role: session.Publish, Camera: "cam", Insist: true})
	return &rival{sender{id: id}, mark, true}
}

func (b *bench) steered(mark byte, age time.Duration) *rival {
	id, _ := b.offer(session.Request{Role: session.Publish, Camera: "cam", Steered: true, Insist: true, Run: uint32(mark), Age: age})
	return &rival{sender{id: id, timeline: uint32(mark)}, mark, false}
}

func (p *rival) send(b *bench) {
	tell := func(datagram []byte) { b.Receive(b.now, b.now, p.id, datagram) }
	clock := media.Timestamp(uint32(p.mark) << 24).Add(time.Duration(b.now))
	p.serial++
	p.seq++
	if !p.stock {
		tell(control.AppendJSON(nil, control.KindLadder, control.Ladder{Serial: p.serial, Epoch: 1, Timeline: p.timeline, Rungs: media.Ladder{{Live: true}}}))
		tell(control.Pong{Epoch: 1, Echo: control.StampAt(b.now.Add(-p.trip)), Clock: clock, HasClock: true}.Append(nil))
	}
	tell(append(wire.Header{PayloadType: 96, SSRC: 1, Seq: p.seq, Marker: !p.truncated, Timestamp: clock.Add(-p.encoding)}.Append(nil, session.Extensions{}), 0x10, 0, p.mark))
}

// shown has the publishers send for a while, and returns the marks of those whose frames reached the camera, in turn.
func (b *bench) shown(d time.Duration, publishers ...*rival) (marks string) {
	track := &b.cameras["cam"].video.Tracks[media.Base]
	for range d / (50 * ms) {
		for _, p := range publishers {
			from := track.Head()
			p.send(b)
			b.run(50 * ms / time.Duration(len(publishers)))
			for i := from; i < track.Head(); i++ {
				if packet := track.At(i); packet != nil {
					if mark := packet.Payload[len(packet.Payload)-1]; marks == "" || marks[len(marks)-1] != mark {
						marks += string(mark)
					}
				}
			}
		}
	}
	return marks
}

func TestTheLaterOfTwoPublishersHasTheNameWhileItSends(t *testing.T) {
	steered := func(b *bench, mark byte) *rival { return b.steered(mark, 0) }
	for kinds, begin := range map[string][2]func(*bench, byte) *rival{
		"both steered": {steered, steered}, "both stock": {(*bench).stock, (*bench).stock},
		"stock, then steered": {(*bench).stock, steered}, "steered, then stock": {steered, (*bench).stock},
	} {
		b := newBench(10)
		earlier := begin[0](b, 'e')
		b.shown(5*time.Second, earlier)
		later := begin[1](b, 'l')
		b.shown(200*ms, earlier, later)
		for _, step := range []struct {
			rule    string
			d       time.Duration
			sending []*rival
			want    string
		}{
			{"the later takes over", 5 * time.Second, []*rival{earlier, later}, "l"},
			{"a short pause of the later is a freeze", time.Second, []*rival{earlier}, ""},
			{"after which it goes on", time.Second, []*rival{earlier, later}, "l"},
			{"in a long one the earlier steps in", 2 * time.Second, []*rival{earlier}, "e"},
			{"until the later is back", 5 * time.Second, []*rival{later, earlier}, "l"},
			{"the earlier pauses", 20 * time.Second, []*rival{later}, "l"},
			{"and gains nothing by coming back", 5 * time.Second, []*rival{earlier, later}, "l"},
		} {
			if got := b.shown(step.d, step.sending...); got != step.want {
				t.Errorf("%s: %s: %q were shown, not %q", kinds, step.rule, got, step.want)
			}
		}
	}
}

func TestAPublisherIsNoLaterForHavingMovedHere(t *testing.T) {
	b := newBench(10)
	later := b.stock('l')
	b.shown(5*time.Second, later)
	if got := b.shown(5*time.Second, b.steered('e', time.Minute), later); got != "l" {
		t.Errorf("%q were shown", got)
	}
}

func TestTheOrderOfTwoPublishersOutlastsTheirClocks(t *testing.T) {
	for rule, tc := range map[string]struct{ earlier, later contender }{
		"the one that began last is the later":       {contender{run: 2, began: 1}, contender{run: 1, began: 2}},
		"unless it has been found to be the earlier": {contender{run: 2, began: 2, yieldsTo: 1}, contender{run: 1, began: 1}},
		"if both have, the runs decide":              {contender{run: 1, began: 2, yieldsTo: 2}, contender{run: 2, began: 1, yieldsTo: 1}},
	} {
		if !tc.later.laterThan(tc.earlier) || tc.earlier.laterThan(tc.later) {
			t.Error(rule)
		}
	}
}

func TestADisplacedStockEncoderThatReconnectsStaysDisplaced(t *testing.T) {
	b := newBench(10)
	earlier := b.stock('e')
	b.shown(5*time.Second, earlier)
	later := b.steered('l', 0)
	b.shown(5*time.Second, earlier, later)
	b.Closed(b.now, earlier.id, session.Refusal{})
	if got := b.shown(5*time.Second, later, b.stock('e')); got != "l" {
		t.Errorf("the earlier took the name by reconnecting: %q were shown", got)
	}
}
