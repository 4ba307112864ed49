package dating

import (
	"log/slog"
	"reflect"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// replacement is a udp:// sender that is restarted on another port, whose host answers probes at once.
type replacement struct {
	queue time.Duration // forms before the restart, beyond a NAT, and stays
	pause time.Duration // between the two senders
	rush  time.Duration // of video has waited at the new sender, which sends it at ten times its pace
}

// probed is how much of a live input ffmpeg reads before it sends any.
const probed = 1200 * time.Millisecond

// play returns how many of the new sender's pictures pass for fresh, and how many of those are late.
func (r replacement) play() (fresh, late int) {
	const formed, stopped, ended = 5 * time.Second, 10 * time.Second, 25 * time.Second
	resumed := stopped + r.pause
	source, start := &decode.Decoder{Link: new(tap.Tap)}, time.Unix(1e9, 0)
	// A tap learns this only from sockets, in real time.
	heard := (*tap.Heard)(reflect.ValueOf(source.Link).Elem().FieldByName("heard").Addr().UnsafePointer())
	heard.RoundTrip = time.Millisecond
	d := Dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}
	d.Connect(source, frameTime, []decode.Picture{{Arrived: start}})
	for taken := frameTime; taken < stopped; taken += frameTime {
		p := decode.Picture{Stamp: taken, Arrived: start.Add(taken)}
		if taken > formed {
			p.Arrived = p.Arrived.Add(r.queue)
		}
		d.Date(&p)
	}
	heard.NewSender = start.Add(resumed + r.queue)
	for stamp := time.Duration(0); stamp < ended-resumed; stamp += frameTime {
		taken, sent := resumed-r.rush+stamp, resumed+max(stamp/10, stamp-r.rush)
		p := decode.Picture{Stamp: stamp, Arrived: start.Add(sent + r.queue)}
		heard.Pending = false
		if d.Date(&p) && p.Arrived.Sub(p.Captured) < media.Deadline {
			if fresh++; p.Arrived.Sub(start.Add(taken)) > media.Deadline {
				late++
			}
		}
	}
	return fresh, late
}

// That the last sender kept pace says nothing of this one, whose first pictures are old.
// After a pause the clock asks for a new proof by itself. With none, only the new port does.
func TestANewSenderMustKeepPaceBeforeItIsShown(t *testing.T) {
	for _, r := range []replacement{{}, {rush: probed}, {pause: 2 * time.Second, rush: probed}} {
		if fresh, late := r.play(); late > 0 || fresh < int(10*time.Second/frameTime) {
			t.Errorf("%+v: %d pictures passed for fresh, of which %d were late", r, fresh, late)
		}
	}
}

func TestANewSendersOpeningRushPaysOffNoBacklog(t *testing.T) {
	r := replacement{queue: time.Second, pause: 2 * time.Second}
	if fresh, _ := r.play(); fresh > 0 {
		t.Fatal("the backlog does not stand even with no rush")
	}
	r.rush = probed
	if _, late := r.play(); late > 0 {
		t.Errorf("after a rush, %d late pictures passed for fresh", late)
	}
}

// A short queue leaves the source live, so the rush itself must not be shown, and what follows must.
func TestARushIsNotShownBehindAQueueOfAnyLength(t *testing.T) {
	for queue := 50 * time.Millisecond; queue < 2*time.Second; queue += 250 * time.Millisecond {
		for _, pause := range []time.Duration{0, 200 * time.Millisecond, 2 * time.Second} {
			for _, rush := range []time.Duration{300 * time.Millisecond, probed, 5 * time.Second} {
				r := replacement{queue, pause, rush}
				if fresh, late := r.play(); late > 0 || queue <= 300*time.Millisecond && fresh < int(5*time.Second/frameTime) {
					t.Errorf("%+v: %d pictures passed for fresh, of which %d were late", r, fresh, late)
				}
			}
		}
	}
}
