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

// stutter is a udp:// sender that is restarted while the agent runs only now and then.
type stutter struct {
	joined         time.Duration // the first sender's first picture that is decoded
	flown          time.Duration // by it
	from, until    time.Duration // the agent stutters, counted from the restart
	queue, formed  time.Duration // stands beyond a NAT, from so long before the restart
	socketIsTheOld bool
	units          bool // it is known when each reached this machine
	slowDecoder    bool // it is that which stutters, and not the agent
	fromArrival    bool // ages are judged from there, and not from the lens
}

// play returns how many pictures of the last five seconds pass for fresh, and how many of all pass for younger than they are.
func (s stutter) play() (fresh, understated int) {
	const stall, run, work, after = 550 * time.Millisecond, 50 * time.Millisecond, 10 * time.Millisecond, 20 * time.Second
	source, ours, start := &decode.Decoder{Link: new(tap.Tap)}, new(decode.Stalls), time.Unix(1e9, 0)
	heard := (*tap.Heard)(reflect.ValueOf(source.Link).Elem().FieldByName("heard").Addr().UnsafePointer())
	heard.RoundTrip = time.Millisecond
	d := Dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}
	d.Connect(source, frameTime, []decode.Picture{{Stamp: s.joined, Arrived: start.Add(s.joined)}})
	for now, taken := s.joined, s.joined+frameTime; taken < s.flown+after; now += work {
		if since := now - s.flown; since >= s.from && since < s.until && (since-s.from)%(stall+run) < stall {
			if s.slowDecoder {
				ours.Until(start.Add(now))
			}
			continue
		}
		p := decode.Picture{Stamp: taken, Arrived: start.Add(now), Stalled: ours.Until(start.Add(now))}
		if now < taken || taken > s.flown-s.formed && now < taken+s.queue {
			continue
		}
		if taken >= s.flown {
			if p.Stamp -= s.flown; heard.NewSender.IsZero() && !s.socketIsTheOld {
				heard.NewSender = p.Arrived
			}
		}
		if s.units {
			if p.Unit.Arrived = start.Add(taken); taken > s.flown-s.formed {
				p.Unit.Arrived = p.Unit.Arrived.Add(s.queue)
			}
			if !s.slowDecoder {
				p.Unit.Arrived, p.Unit.Unread = p.Arrived, p.Arrived.Sub(p.Unit.Arrived)
			}
		}
		heard.Pending = false
		if d.Date(&p) && p.Arrived.Sub(p.Captured) < media.Deadline {
			if taken > s.flown+after-5*time.Second {
				fresh++
			}
			from := taken
			if s.fromArrival && taken > s.flown-s.formed {
				from += s.queue
			}
			if p.Captured.Sub(start.Add(from)) > unrevealed {
				understated++
			}
		}
		taken += frameTime
	}
	return fresh, understated
}

func TestOurOwnStallsAreNotKeptAsARestartedSendersBacklog(t *testing.T) {
	for _, old := range []bool{false, true} {
		for from := -200 * time.Millisecond; from > -1400*time.Millisecond; from -= 70 * time.Millisecond {
			s := stutter{flown: 10 * time.Second, from: from, until: 2 * time.Second, socketIsTheOld: old}
			if fresh, understated := s.play(); fresh < 145 || understated > 0 {
				t.Errorf("%+v: %d pictures passed for fresh in the end, and %d for younger than they were", s, fresh, understated)
			}
		}
	}
}

func TestOurOwnStallsExcuseNoBacklogThatStoodBeforeThem(t *testing.T) {
	for _, old := range []bool{false, true} {
		for from := -200 * time.Millisecond; from > -2*time.Second; from -= 70 * time.Millisecond {
			s := stutter{flown: 10 * time.Second, from: from, until: 2 * time.Second, queue: 600 * time.Millisecond, formed: 600*time.Millisecond - from, socketIsTheOld: old}
			if fresh, understated := s.play(); fresh > 0 || understated > 0 {
				t.Errorf("%+v: %d pictures passed for fresh in the end, and %d for younger than they were", s, fresh, understated)
			}
		}
	}
}

func TestOnlyTheLinksPartOfABacklogOutlivesARestart(t *testing.T) {
	const ms = time.Millisecond
	for n := range 8 {
		for from := -700 * ms; from > -4*time.Second; from -= 170 * ms {
			s := stutter{flown: 10 * time.Second, from: from, until: 2 * time.Second, units: true, socketIsTheOld: n&1 != 0, slowDecoder: n&2 != 0}
			if n&4 != 0 { // it forms while we stutter
				s.queue, s.formed = 500*ms, -from-100*ms
			}
			if fresh, understated := s.play(); s.queue == 0 && fresh < 145 || s.queue > 0 && fresh > 0 || understated > 0 {
				t.Errorf("%+v: %d pictures passed for fresh in the end, and %d for younger than they were", s, fresh, understated)
			}
		}
	}
}

func TestPicturesThatOnlySeemHeldMoveNoPosition(t *testing.T) {
	for stay, want := range map[time.Duration]time.Duration{0: 6 * frameTime, 6 * frameTime: 0} {
		d, p := Dater{interval: frameTime}, decode.Picture{Arrived: time.Unix(1e9, 0), Held: 6}
		p.Unit.Arrived = p.Arrived.Add(-stay)
		if d.followStay(&p); p.Margin != want {
			t.Errorf("after %v in the decoder, its date is known to be early by %v", stay, p.Margin)
		}
	}
}

// Its timestamps pass the last sender's before it has been seen to keep pace.
func TestASenderThatStartsOverIsNotTakenForTheSequelOfAShortOne(t *testing.T) {
	s := stutter{joined: time.Second, flown: 3 * time.Second, from: 200 * time.Millisecond, until: 4 * time.Second}
	if fresh, understated := s.play(); fresh < 145 || understated > 0 {
		t.Errorf("%d pictures passed for fresh in the end, and %d for younger than they were", fresh, understated)
	}
}
