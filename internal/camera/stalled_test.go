//go:build linux

package camera

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// While it is recorded, its port stays open and its next decoder is on the same connection.
func TestALateUDPSenderStartsAfreshAfterASilenceThoughItIsRecorded(t *testing.T) {
	for name, want := range map[string]bool{"udp://127.0.0.1:1": false, "tcp://127.0.0.1:1?listen": true} {
		link, start := new(tap.Tap), time.Unix(1e9, 0)
		d := dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}
		for sender := range time.Duration(2) {
			start = start.Add(sender * 15 * time.Second)
			d.connect(&decoder{tap: link, source: Source{Name: name, resumed: sender > 0}}, frameTime, []picture{{arrived: start}})
			for at := frameTime; at < 10*time.Second; at += frameTime {
				d.date(&picture{stamp: at, arrived: start.Add(at + (1-sender)*(at/(5*time.Second))*time.Second)})
			}
		}
		if got := d.delay(); got.Late() != want {
			t.Errorf("%s: it is %v behind", name, got.Backlog)
		}
	}
}

func TestALateWriterThatIsRestartedIntoAnOpenPipeStartsAfresh(t *testing.T) {
	flv := encodedBy("-c:v libx264 -preset ultrafast -f flv")
	stream := testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{}, io.NopCloser(bytes.NewReader(slices.Concat(flv, flv)))))
	for _, err := stream.Read(); err == nil; _, err = stream.Read() {
	}
	const flight = 10 * time.Second
	start, d := stream.Link.Heard().NewWriter.Add(-flight-time.Second), dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}
	d.connect(&decoder{tap: stream.Link}, frameTime, []picture{{arrived: start}})
	for at := frameTime; at < 2*flight; at += frameTime {
		d.date(&picture{stamp: at % flight, arrived: start.Add(at + min(at/(flight/2), 1)*time.Second)})
	}
	if got := d.delay(); got.Late() {
		t.Errorf("it is %v behind", got.Backlog)
	}
}

func TestADelayedViewersDecoderGoesOnFromWhereItsSourceStalled(t *testing.T) {
	t.Parallel()
	source, pipe := standingPipe(t)
	source.line = new(line)
	go pipe.Write(encodedBy("-c:v libx264 -preset ultrafast -g 10 -f flv"))
	first := testkit.Must(source.open(t.Context()))
	eventually(t, "all has come", func() bool { return source.line.present.replay.newest().nth == 50 })
	first.close(nil)
	units := slices.Clone(source.line.present.replay.units)
	for delayed, want := range map[bool]ingest.Unit{true: units[14].Unit, false: units[49].Unit} {
		c := &connection{stream: source.line.present.stream, replay: replay{waits: decoderQueue}, reader: new(replayReader), stalledAt: units[14]}
		for n, u := range units {
			u.Arrived = u.Arrived.Add(time.Duration(min(n/15, 1)) * 8 * time.Second)
			c.replay.add(u, false)
		}
		c.replay.end(ffmpeg.ErrSilent)
		source.delayed = func(time.Duration) bool { return delayed }
		d := testkit.Must(c.decode(t.Context(), source))
		if p := testkit.Must(d.next()); p.stamp != want.PTS || p.damaged || p.held > 0 {
			t.Errorf("delayed %v: it goes on at %v, damaged: %v, behind %d others", delayed, p.stamp, p.damaged, p.held)
		}
		for n := 0; delayed && n < 3; n++ {
			time.Sleep(2 * frameTime) // as while an encoder starts
			if p := testkit.Must(d.next()); p.held > 0 && p.arrived.Sub(d.askedAt) < frameTime/4 {
				t.Errorf("%d pictures that waited for us pass for held", p.held)
			}
		}
		d.close(nil)
	}
}

func TestAStalledSourceIsKeptForADelayedViewerThoughNothingRecordsIt(t *testing.T) {
	t.Parallel()
	flv := encodedBy("-c:v libx264 -preset ultrafast -g 10 -f flv")
	for _, tc := range []struct{ delayed, callsAgain bool }{{false, false}, {true, false}, {true, true}} {
		address, calls := freeAddress(), make(chan net.Conn, 2)
		call := func() {
			for t.Context().Err() == nil {
				if conn, err := net.Dial("tcp", address); err == nil {
					context.AfterFunc(t.Context(), func() { conn.Close() })
					conn.Write(flv[:len(flv)/2])
					calls <- conn
					return
				}
				time.Sleep(frameTime)
			}
		}
		source := Source{Name: "tcp://" + address + "?listen", line: new(line), delayed: func(silence time.Duration) bool { return tc.delayed || silence < sourcePatience }}
		go call()
		testkit.Must(source.open(t.Context())).close(nil)
		old, pilot, units := source.line.present, <-calls, 0
		sent := testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{}, io.NopCloser(bytes.NewReader(flv[:len(flv)/2]))))
		for _, err := sent.Read(); err == nil; _, err = sent.Read() {
			units++
		}
		eventually(t, "all has come", func() bool { return old.replay.newest().nth == units })
		old.replay.mu.Lock()
		for n := range old.replay.units {
			old.replay.units[n].Arrived = time.Now().Add(-sourcePatience)
		}
		old.replay.mu.Unlock()
		source.line.review(source, ffmpeg.ErrSilent, true)
		source.line.review(source, io.EOF, false) // as after a call that has failed
		if kept := source.line.present == old; kept != tc.delayed {
			t.Fatalf("%+v: its connection is kept: %v", tc, kept)
		} else if !kept {
			continue
		}
		if tc.callsAgain {
			go call()
		} else {
			go pilot.Write(flv[len(flv)/2:])
		}
		if next := testkit.Must(source.line.connect(t.Context(), source)); (next != old) != tc.callsAgain || old.stalledAt.nth != units {
			t.Errorf("%+v: it goes on with the old connection: %v, from unit %d of %d", tc, next == old, old.stalledAt.nth, units)
		}
		if tc.callsAgain {
			eventually(t, "the old call is hung up on", old.over)
		}
	}
}
