package source

import (
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

func TestASilentConnectionMakesWayOnlyOnceItsQueueHasHadItsChance(t *testing.T) {
	const s, never = time.Second, 0
	for _, tc := range []struct {
		rule             string
		outFrom, outTill time.Duration // no call reaches the host
		lasts, want      time.Duration
	}{
		{"calls are turned away", 0, 0, 0, 7 * s},
		{"after an outage, TCP may wait as long again", 0, 40 * s, 0, 81 * s},
		{"but not over two minutes", 0, 300 * s, 0, 421 * s},
		{"an outage undoes earlier answers", 6 * s, 20 * s, 0, 41 * s},
		{"calls are left waiting", 0, 0, 20 * s, 65 * s},
		{"a forwarder finds no host", 0, 0, 3 * s, 62 * s},
		{"nothing answers", 0, time.Hour, 0, never},
	} {
		var r refusals
		var got time.Duration
		for at := SourcePatience; at < RecordedPatience && got == never; at += tc.lasts + s {
			call := failedCall{ended: liftOff.Add(at + tc.lasts)}
			if at < tc.outFrom || at >= tc.outTill {
				call.reached = liftOff.Add(at)
			}
			if r.inTheWay(call, liftOff) {
				got = at + tc.lasts
			}
		}
		if got != tc.want {
			t.Errorf("%s: it does after %v, want %v", tc.rule, got, tc.want)
		}
	}
}

// heldWhileCallsAreDropped returns for how long a silent connection is, if its camera answers a keepalive then.
func heldWhileCallsAreDropped(answers time.Duration) time.Duration {
	return new(refusals).heldWhileCallsAreDropped(answers)
}

func (r *refusals) heldWhileCallsAreDropped(answers time.Duration) (at time.Duration) {
	for at = SourcePatience; at < RecordedPatience && !r.inTheWay(failedCall{liftOff.Add(at), liftOff.Add(at), true}, liftOff); {
		if at += time.Second; at >= answers {
			r.overhear(liftOff.Add(at), liftOff.Add(answers))
		}
	}
	return at
}

func TestCallsThatAreDroppedWithNoWordGetAMinute(t *testing.T) {
	if held := heldWhileCallsAreDropped(30 * time.Second); held != time.Minute {
		t.Errorf("it makes way after %v", held)
	}
}

func TestAOneClientCameraThatSaysNothingAtAllIsRecordedAgainIfTheOperatorHasSaidSo(t *testing.T) {
	if held := (&refusals{clients: OneClient}).heldWhileCallsAreDropped(time.Hour); held != 7*time.Second {
		t.Errorf("it makes way after %v", held)
	}
}

func TestAQueueBehindAForwarderOutlastsAnOutageOfMinutes(t *testing.T) {
	if held := heldWhileCallsAreDropped(0); held < RecordedPatience {
		t.Errorf("it is given up after %v", held)
	}
	if held := heldWhileCallsAreDropped(5 * time.Minute); held < 5*time.Minute+5*time.Second {
		t.Errorf("it is given up after %v, as its first bytes come", held)
	}
}

func TestAQueueBehindAForwarderOfBareTCPIsKeptThoughItDropsCallsIfItsCameraServesMany(t *testing.T) {
	r := refusals{clients: ManyClients}
	for at := SourcePatience; at < RecordedPatience; at += time.Second {
		if r.inTheWay(failedCall{liftOff.Add(at), liftOff.Add(at), false}, liftOff) {
			t.Fatalf("it makes way after %v", at)
		}
	}
}

func TestARunFailsIfAConnectionThatMadeWayMayHaveHadAQueue(t *testing.T) {
	for _, tc := range []struct{ ends, goesOn, lost bool }{{true, false, true}, {false, false, false}, {true, true, false}} {
		c := &connection{replay: Replay{waits: decoderQueue, start: 1}, ended: make(chan struct{})}
		c.stream = testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{}, io.NopCloser(strings.NewReader(""))))
		c.replay.Add(Unit{Unit: ingest.Unit{Arrived: liftOff}}, false)
		var r refusals
		var logged error
		for at := liftOff.Add(SourcePatience); at.Sub(liftOff) < 10*time.Second; at = at.Add(time.Second) {
			logged = r.review(recorded(Source{Name: "tcp://camera:1"}), c, failedCall{at, at, false})
		}
		if tc.goesOn {
			c.replay.Add(Unit{Unit: ingest.Unit{Arrived: liftOff.Add(time.Minute)}}, false)
		}
		if tc.ends {
			close(c.ended)
		}
		if err := r.mayHaveLost(); logged == nil || (err != nil) != tc.lost {
			t.Errorf("%+v: it logs %v, and ends with %v", tc, logged, err)
		}
	}
}

// Each pair fails the agent's calls in one way, and sends nothing on the old connection. Only what would come later differs.
func TestACameraThatServesOneClientAndAForwarderWhoseLinkIsOutAreToldTheSameTruth(t *testing.T) {
	for _, tc := range []struct {
		source string
		said   string
	}{{"tcp://camera", "may lack video"}, {"rtmp://camera/live", "--source-clients 1"}} {
		var logs [2][]string
		for twin, forwarder := range []bool{false, true} {
			camera := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
			defer camera.Close()
			far := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
			far.Close()
			go func() {
				for call, err := camera.Accept(); err == nil; call, err = camera.Accept() {
					if forwarder {
						net.Dial("tcp", far.Addr().String()) // which fails
					}
					call.Close()
				}
			}()
			s := recorded(Source{Name: strings.Replace(tc.source, "camera", camera.Addr().String(), 1)})
			_, call, err := s.dialAgain(t.Context())
			if err == nil || call.reached.IsZero() {
				t.Fatalf("%s: the call gives %v, and %+v", tc.source, err, call)
			}
			logs[twin] = logWhileCallsFail(t, s, call.wordless && !s.bareTCP())
		}
		if !slices.Equal(logs[0], logs[1]) || len(logs[0]) != 1 || !strings.Contains(logs[0][0], tc.said) {
			t.Errorf("%s: the log says %q of the camera, and %q of the forwarder", tc.source, logs[0], logs[1])
		}
	}
}

// logWhileCallsFail returns each thing that is said of a connection in its first two minutes of silence.
func logWhileCallsFail(t *testing.T, s dialer, wordless bool) (said []string) {
	c := &connection{replay: Replay{waits: decoderQueue, start: 1}, ended: make(chan struct{})}
	c.stream = testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{}, io.NopCloser(strings.NewReader(""))))
	silentFrom := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	c.replay.Add(Unit{Unit: ingest.Unit{Arrived: silentFrom}}, false)
	var r refusals
	for at := silentFrom.Add(SourcePatience); at.Sub(silentFrom) < 2*time.Minute; at = at.Add(time.Second) {
		if err := r.review(s, c, failedCall{at, at, wordless}); err != nil {
			said = append(said, err.Error())
		}
	}
	return slices.Compact(said)
}

var liftOff = time.Unix(1e9, 0)

func TestARunFailsIfAConnectionThatMayHaveKeptItsCameraDarkHadNoQueue(t *testing.T) {
	if testkit.KnownBug(t, `it had a queue: false, and the run ends with <nil>`) {
		return
	}
	for _, queued := range []bool{false, true} {
		c := &connection{replay: Replay{waits: decoderQueue, start: 1}, ended: make(chan struct{})}
		c.stream = testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{}, io.NopCloser(strings.NewReader(""))))
		silentFrom := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
		c.replay.Add(Unit{Unit: ingest.Unit{Arrived: silentFrom}}, false)
		line, at := NewLine(t.Context(), Source{Name: "rtmp://camera/live"}, Options{}), silentFrom.Add(2*time.Minute)
		if line.refusals.review(recorded(Source{Name: "rtmp://camera/live"}), c, failedCall{at, at, true}); queued {
			c.replay.Add(Unit{Unit: ingest.Unit{Arrived: at}}, false)
		}
		if err := line.Wait(); (err == nil) != queued {
			t.Errorf("it had a queue: %v, and the run ends with %v", queued, err)
		}
	}
}
