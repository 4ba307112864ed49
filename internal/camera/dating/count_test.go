package dating

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// The pictures that come are counted, so those that were lost leave no gap in the timestamps.
// The agent is told that each of the others came just when it was taken.
func TestBareMPEG2IsNotLateForThePicturesThatItLost(t *testing.T) {
	const before, lost, after = 30, 15, 90
	header := []byte{0, 0, 1, 0xb3}
	each := bytes.Split(encodedBy("-vf loop=2:50 -r 25 -c:v mpeg2video -g 1 -q 31 -f mpeg2video"), header)
	src, pipe := standingPipe(t)
	go pipe.Write(bytes.Repeat(bytes.Join(slices.Delete(each, 1+before, 1+before+lost), header), 2))
	d := testkit.Must(open(t.Context(), src))
	defer d.End(nil)
	agent, sent := countedSource(src, 25), false
	agent.source.Counter.Interval = 0 // that count is left as it is
	for taken := range time.Duration(before + lost + after) {
		if taken < before || taken >= before+lost {
			stamp := testkit.Must(d.Next()).Stamp
			d.Watchdog.Stop()
			sent, _ = agent.take(decode.Picture{Stamp: stamp, Arrived: takeOff.Add(taken * time.Second / 25)})
		}
	}
	if agent.Delay().Late() || !sent || !d.Untimed.Load() {
		t.Errorf("it is on time, and still dark: %+v", agent.Delay())
	}
}

func TestARecordedCameraWhoseLinkIsThinIsNotHungUpOn(t *testing.T) {
	for _, recorder := range []source.Observer{nil, struct{ source.Observer }{}} {
		d := &Dater{Config: Config{Source: source.Source{Name: "http://camera/video"}, Recorder: recorder, Log: slog.New(slog.DiscardHandler)}}
		src := &decode.Decoder{Input: decode.Input{Feed: source.Feed{Source: d.Source}}, Link: new(tap.Tap)}
		src.Untimed.Store(true)
		src.Counter.CountAt(30)
		now := time.Unix(1, 0)
		d.Connect(src, frameTime, []decode.Picture{{Arrived: now}})
		var err error
		for n := 0; n < 300 && err == nil; n++ {
			now = now.Add(frameTime * time.Duration(1+n/150))
			p := decode.Picture{Arrived: now}
			src.Counter.Restamp(&p)
			d.Date(&p)
			err = d.ReviewCount(now)
		}
		if (err == nil) != (recorder != nil) || err == nil && !d.Delay().Late() {
			t.Errorf("recorded %v: got %v, at an age of %v", recorder != nil, err, d.Delay().Total())
		}
	}
}

var takeOff = time.Unix(1e9, 0)

// virtualAgent dates pictures in virtual time.
type virtualAgent struct{ Dater }

// countedSource returns one whose source has no timestamps, and is counted at a rate.
func countedSource(src source.Source, rate float64) *virtualAgent {
	a, decoder := &virtualAgent{Dater{Config: Config{Source: src, Log: slog.New(slog.DiscardHandler)}}}, &decode.Decoder{Link: new(tap.Tap), Input: decode.Input{Feed: source.Feed{Source: src}}}
	decoder.Untimed.Store(true)
	decoder.Counter.CountAt(rate)
	a.source, a.interval = decoder, decoder.Counter.Interval
	a.reconnect(takeOff)
	return a
}

func (a *virtualAgent) take(p decode.Picture) (sent bool, err error) {
	a.source.Counter.Restamp(&p)
	sent = a.Date(&p) && !a.Delay().Late() && p.Arrived.Sub(p.Captured) < media.Deadline
	return sent, errors.Join(a.Review(p.Arrived, 0), a.ReviewCount(p.Arrived))
}

func TestAStallOfASourceWithNoTimestampsIsNotShown(t *testing.T) {
	for rule, drains := range map[string]time.Duration{"one that drains is waited out": frameTime / 5, "one that stands is hung up on": 0} {
		agent := countedSource(source.Source{Name: "http://camera.example"}, 30)
		var err error
		var sent bool
		var queue time.Duration
		for n := time.Duration(0); n < 1500 && err == nil; n++ {
			if queue = max(0, queue-drains); n == 300 {
				queue = 3 * time.Second
			}
			if sent, err = agent.take(decode.Picture{Arrived: takeOff.Add(n*frameTime + queue)}); sent && queue > media.Deadline {
				t.Fatalf("%s: a picture was sent that was %v old", rule, queue)
			}
		}
		if sent != (drains > 0) || errors.Is(err, source.ErrRecount) != (drains == 0) {
			t.Errorf("%s: in the end a picture was sent: %v, and %v", rule, sent, err)
		}
	}
}

func TestNoAgeIsStatedThatItsLinkDidNotProve(t *testing.T) {
	const hidden = 500 * time.Millisecond
	// The old sender's last pictures are read in one burst with the jump, so nothing says how long they waited for us.
	t.Run("a backlog that forms during our stall", func(t *testing.T) {
		for _, queue := range []time.Duration{hidden, 0} {
			s := stutter{flown: 10 * time.Second, from: -hidden, until: 2 * time.Second, queue: queue, formed: hidden}
			s.fromArrival = source.Source{Name: "udp://:1234"}.Basis() == client.Arrival
			if fresh, understated := s.play(); understated > 0 || queue == 0 && fresh < 145 {
				t.Errorf("behind %v, %d pictures were shown in the end, and %d passed for younger than they were", queue, fresh, understated)
			}
		}
	})
	// The camera takes 30 pictures a second or 15, and its link carries just 15.
	t.Run("a link that carries just a usual rate", func(t *testing.T) {
		agent := countedSource(source.Source{Name: "http://camera.example"}, 15)
		for n := range time.Duration(1000) {
			p := decode.Picture{Arrived: takeOff.Add(2 * n * frameTime)}
			agent.source.Counter.Restamp(&p)
			if dated := agent.Date(&p); agent.Source.Basis() != client.Arrival || p.Captured.After(p.Arrived) || n > 30 && !dated {
				t.Fatalf("picture %d is dated from %s: %v, as %v old", n, agent.Source.Basis(), dated, p.Arrived.Sub(p.Captured))
			}
		}
	})
}

func TestASourceWithNoTimestampsMayChangeItsRate(t *testing.T) {
	for rule, tc := range map[string]struct {
		step    func(n int) time.Duration // after 10 s at 30 a second
		mayLose time.Duration
	}{
		"it leaves a picture out every 3 s": {func(n int) time.Duration { return frameTime * time.Duration(1+n%90/89) }, 0},
		"it slows down":                     {func(int) time.Duration { return time.Second / 7 }, 3 * time.Second},
		"it speeds up":                      {func(int) time.Duration { return time.Second / 47 }, 8 * time.Second},
	} {
		agent := countedSource(source.Source{Name: "udp://:1234"}, 30)
		var lost time.Duration
		for n, at, step := 0, time.Duration(0), frameTime; at < 5*time.Minute; n, at = n+1, at+step {
			if sent, _ := agent.take(decode.Picture{Arrived: takeOff.Add(at)}); at > 10*time.Second {
				if step = tc.step(n); !sent {
					lost += step
				}
			}
		}
		if lost > tc.mayLose {
			t.Errorf("%s: it is dark for %v", rule, lost)
		}
	}
}
