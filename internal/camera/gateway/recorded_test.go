package gateway

import (
	"bytes"
	"cmp"
	"context"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/archiver"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// tally counts the units of one call.
type tally struct{ atomic.Int32 }

func (k *tally) Unit(source.ID, ingest.Unit) { k.Add(1) }

func (*tally) Picture(source.Picture) {}

func (r *rig) recordingGateway() (*Gateway, *[6]tally) {
	var calls [6]tally
	var n atomic.Int32
	return r.gateway(func(c *Config) {
		publish := c.Publish
		c.Publish = func(name, id string, source *camera.Camera) *camera.Publication {
			source.Recorder = &calls[n.Add(1)-1]
			return publish(name, id, source)
		}
	}), &calls
}

func TestWhatACallHadDeliveredIsRecordedThoughItsPilotCallsAgain(t *testing.T) {
	const frames = 30
	r := newRig(t)
	g, calls := r.recordingGateway()
	key, _ := keyFor("drone")
	flight := testkit.Must(exec.Command("ffmpeg", strings.Fields(film("96")[len("-re"):]+"-frames:v 30 -omit_video_pes_length 0 -f mpegts -")...).Output())
	config := srt.DefaultConfig()
	config.StreamId, config.PeerLatency = key, 3*time.Second
	first := testkit.Must(srt.Dial("srt", g.Addrs.SRT, config))
	defer first.Close()
	for datagram := range slices.Chunk(flight, 7*188) {
		first.Write(datagram)
	}
	r.awaitLog("a pilot has connected")
	r.fly(g, "104", key)
	eventually(t, "both are recorded", func() bool { return calls[0].Load() == frames && calls[1].Load() > 0 })
}

func TestARecordedCallThatIsOnTimeIsHungUpOnWhenItIsReplaced(t *testing.T) {
	r := newRig(t)
	g, calls := r.recordingGateway()
	key, _ := keyFor("drone")
	first := r.fly(g, "96", key)
	eventually(t, "it is recorded", func() bool { return calls[0].Load() > 0 })
	r.fly(g, "104", key)
	eventually(t, "the first is hung up on", first)
}

func TestARecordedPilotMayChangeItsCodec(t *testing.T) {
	r := newRig(t)
	g, _ := r.recordingGateway()
	key, _ := keyFor("drone")
	config := srt.DefaultConfig()
	config.StreamId, config.PeerLatency = key, 40*time.Millisecond
	conn := testkit.Must(srt.Dial("srt", g.Addrs.SRT, config))
	defer conn.Close()
	shown := r.watch("drone")
	eventually(t, "the first has been sent", r.ffmpeg(film("96")+"-t 3 -f mpegts -", conn))
	r.ffmpeg("-re -f lavfi -i testsrc2=r=30:s=104x96 -c:v mpeg2video -flush_packets 1 -muxdelay 0 -output_ts_offset 3600 -f mpegts -", conn)
	shown(104)
}

// cutShort sends a second of video, of which one picture lacks its end, and returns what is listed.
func cutShort(t *testing.T, allowance *verify.Allowance) archive.Listing {
	r, dir := newRig(t), t.TempDir()
	fleet := testkit.Must(archiver.StartFleet(archiver.Config{Dir: dir, Basis: client.Arrival, Log: testkit.Logger(t)}))
	g := r.gateway(func(c *Config) {
		publish := c.Publish
		c.Publish = func(name, id string, source *camera.Camera) *camera.Publication {
			source.Recorder = testkit.Must(fleet.Connect(name, nil))
			return publish(name, id, source)
		}
	})
	over, stop := context.WithCancel(t.Context())
	stop() // so that nothing is read afterwards
	fleet.Proofread(over, cmp.Or(allowance, g.Proofreading()))
	key, _ := keyFor("drone")
	video := testkit.Must(exec.Command("ffmpeg", strings.Fields(film("96")[len("-re"):]+"-frames:v 30 -f h264 -")...).Output())
	units := bytes.SplitAfter(video, []byte("\x00\x00\x00\x01"))
	units[10] = slices.Concat(units[10][:len(units[10])/2], []byte("\x80\x00\x00\x00\x01"))
	pilot := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-r 30 -i - -c copy -f flv rtmp://"+g.Addrs.RTMP+"/live/"+key)...)
	pilot.Stdin = bytes.NewReader(slices.Concat(units...))
	testkit.Must(0, pilot.Run())
	r.awaitLog("a pilot has gone")
	testkit.Must(0, fleet.Close())
	return testkit.Must(archive.List(t.Context(), archive.Dir(dir), "drone", time.Time{}, time.Time{}, time.Now()))
}

func TestAPictureThatLacksItsEndIsListedThoughNobodyWatches(t *testing.T) {
	if l := cutShort(t, nil); !slices.ContainsFunc(l.Holes, func(h archive.Hole) bool { return h.Cause == archive.Loss }) {
		t.Errorf("it passes for whole: %+v", l)
	}
}

// The recorder then lists it: see TestAPictureThatThereWasNoTimeToReadIsListedLater.
func TestAGatewayWithNoTimeToSpareLeavesEachPictureToItsRecorder(t *testing.T) {
	if l := cutShort(t, verify.NewAllowance(0)); len(l.Spans) == 0 || len(l.Unchecked()) != len(l.Spans) {
		t.Errorf("some pass for whole: %+v", l)
	}
}

// callSRT makes a call that sends nothing.
func (r *rig) callSRT(g *Gateway, key string) (ended func() bool) {
	config := srt.DefaultConfig()
	config.StreamId, config.PeerIdleTimeout = key, time.Hour
	conn := testkit.Must(srt.Dial("srt", g.Addrs.SRT, config))
	r.Cleanup(func() { conn.Close() })
	var over atomic.Bool
	go func() { conn.Read(make([]byte, 1)); over.Store(true) }()
	return over.Load
}

func TestAReplacedCallEndsWithItsKeyOrAsTheOldestOfTooMany(t *testing.T) {
	r := newRig(t)
	g, _ := r.recordingGateway()
	var ids []string
	var ended []func() bool
	for range 6 {
		key, id := keyFor("drone")
		ids, ended = append(ids, id), append(ended, r.callSRT(g, key))
		r.awaitLog("key=" + id)
	}
	eventually(t, "one is hung up on", func() bool { return slices.ContainsFunc(ended, func(over func() bool) bool { return over() }) })
	r.revoke(ids[4])
	eventually(t, "the revoked one is", ended[4])
	if ended[3]() {
		t.Error("it was only by its silence, as for the one before")
	}
}

func TestARecordedPilotWhoLosesItsCameraIsKeptWhileItSends(t *testing.T) {
	began := time.Unix(1e9, 0)
	for rule, tc := range map[string]struct {
		sends func(second int) bool
		kept  bool
	}{
		"an outranked one is a spare":              {func(int) bool { return true }, true},
		"whose link may then be out":               {func(s int) bool { return s < 20 || s > 50 }, true},
		"so is one that was replaced in a dropout": {func(s int) bool { return s < 5 || s > 15 }, true},
		"one that stays silent has moved":          {func(s int) bool { return s < 5 }, false},
	} {
		name, heardAt, kept := tenure{}, began, true
		for s := range 60 {
			now := began.Add(time.Duration(s) * time.Second)
			if tc.sends(s) {
				heardAt = now
			}
			kept = !name.abandoned(now, name.lost(client.PublisherStats{Relay: "a", Displaced: s > 5}), heardAt) && kept
		}
		if kept != tc.kept {
			t.Errorf("%s: it is kept: %v", rule, kept)
		}
	}
}
