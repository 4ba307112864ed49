package archiver

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

const (
	second = time.Second
	frame  = 40 * ms
	name   = "drone-1"
)

var (
	// dusk is so near midnight that a recording crosses into the next folders.
	dusk       = time.Date(2027, 1, 8, 23, 59, 45, 0, time.UTC)
	eventually = testkit.Poll{Every: 20 * ms, Patience: time.Minute}.Until
)

func init() { s3test.UseKeys() }

func ffmpeg(args string, more ...string) []byte {
	command := exec.Command("ffmpeg", append(strings.Fields("-v error "+args), more...)...)
	command.Stderr = os.Stderr
	return testkit.Must(command.Output())
}

// video is what a source sends, and the checksums of its pictures in the order of showing.
type video struct {
	units    []ingest.Unit
	pictures []string
}

func encode(codec ingest.Codec, size string, seconds int, options string) (v video) {
	dir := testkit.Must(os.MkdirTemp("", "video"))
	defer os.RemoveAll(dir)
	file := filepath.Join(dir, "v")
	ffmpeg(fmt.Sprintf("-f lavfi -i testsrc2=size=%s:rate=25 -t %d %s", size, seconds, options), file)
	data := ffmpeg("-i " + file + " -c copy -f rawvideo -")
	for _, row := range rows(ffmpeg("-i " + file + " -c copy -time_base 1/1000 -f framecrc -")) {
		var pts time.Duration
		var size int
		fmt.Sscan(row[2]+" "+row[4], &pts, &size)
		v.units = append(v.units, ingest.Unit{Codec: codec, Data: data[:size], PTS: pts * ms, NoDTS: true, Key: !slices.Contains(row, "F=0x0")})
		data = data[size:]
	}
	v.pictures, _ = play(file)
	return v
}

func rows(table []byte) (all [][]string) {
	for line := range strings.Lines(string(table)) {
		if line[0] != '#' {
			all = append(all, strings.Fields(strings.ReplaceAll(line, ",", " ")))
		}
	}
	return all
}

// play returns the checksum and the time of each picture in a file.
func play(file string) (pictures []string, times []time.Duration) {
	for _, row := range rows(ffmpeg("-i " + file + " -fps_mode passthrough -enc_time_base 1:1000 -f framemd5 -")) {
		pictures, times = append(pictures, row[5]), append(times, testkit.Must(time.ParseDuration(row[2]+"ms")))
	}
	return pictures, times
}

const plainH264 = "-c:v libx264 -preset ultrafast -g 25 -sc_threshold 0 -f mpegts"

// plain is 30 s with a keyframe each second, and no B-frames.
var plain = sync.OnceValue(func() video { return encode(ingest.H264, "96x64", 30, plainH264) })

// rig records on a clock of its own.
type rig struct {
	testing.TB
	cutter
	*disk
	now, flushed time.Duration
	epoch        time.Time
	onFlush      func()
}

func newRig(t testing.TB) *rig {
	r := &rig{TB: t, epoch: dusk, onFlush: func() {}}
	r.start(t.TempDir())
	return r
}

func (r *rig) start(dir string) {
	r.disk = newDisk(Config{Dir: dir, Camera: name, Log: slog.New(slog.NewTextHandler(r.Output(), nil))})
	r.sync = func(*os.File) error { return nil }
	r.check(r.claim())
	r.cutter = cutter{cause: archive.Restart, last: testkit.Must(r.recover())}
}

func (r *rig) check(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

// send has units arrive, each as its turn comes, on a new connection. edit may change one, or refuse it.
func (r *rig) send(units []ingest.Unit, edit func(i int, u *unit) bool) {
	began := r.now
	for i, each := range units {
		u := unit{Unit: each, arrived: began + time.Duration(i)*frame, basis: "arrival"}
		if i == 0 {
			u.after = archive.Source
		}
		if edit == nil || edit(i, &u) {
			r.pass(u.arrived)
			u.epoch = r.epoch
			r.cutter.add(u)
		}
	}
	r.pass(r.now + frame)
}

func (r *rig) pass(until time.Duration) {
	for r.now = until; r.flushed+flushEvery <= until; r.write() {
		r.flushed += flushEvery
		r.onFlush()
	}
}

func (r *rig) write() {
	r.take(r.flush(r.flushed))
	r.check(r.save())
}

func (r *rig) stop() {
	r.cutter.finish()
	r.write()
	r.close()
}

func (r *rig) store() archive.Store { return archive.Dir(r.Dir) }

// told returns a listing in seconds from dusk.
func told(t testing.TB, s archive.Store, from, to time.Duration) string {
	l := testkit.Must(archive.List(t.Context(), s, name, dusk.Add(from), dusk.Add(to), dusk))
	var words []string
	say := func(what string, p archive.Period) {
		words = append(words, fmt.Sprintf("%s %g-%g", what, float64(p.From.Sub(dusk)/ms)/1000, float64(p.To.Sub(dusk)/ms)/1000))
	}
	for _, s := range l.Spans {
		say(s.Codec, s.Period)
	}
	for _, h := range l.Holes {
		say(string(h.Cause), h.Period)
	}
	for _, h := range l.Unknown {
		say("unknown", h.Period)
	}
	return strings.Join(words, ", ")
}

func (r *rig) wantListed(to time.Duration, want string) {
	r.Helper()
	if got := told(r, r.store(), 0, to); got != want {
		r.Errorf("it lists %s\nwant     %s", got, want)
	}
}

func cut(t testing.TB, s archive.Store, request archive.Request) (archive.Label, string, error) {
	plan, err := archive.PlanClip(t.Context(), s, request)
	if err != nil {
		return archive.Label{}, "", err
	}
	clip, err := plan.Cut(t.Context(), s)
	if err != nil {
		return archive.Label{}, "", err
	}
	file := filepath.Join(t.TempDir(), "clip.mp4")
	return clip.Label, file, os.WriteFile(file, testkit.Must(io.ReadAll(clip)), 0o600)
}

func between(from, to time.Duration) archive.Request {
	return archive.Request{Camera: name, From: dusk.Add(from), To: dusk.Add(to)}
}

// wantClip checks a clip's pictures, and returns their times from dusk.
func (r *rig) wantClip(request archive.Request, want []string) (times []time.Duration) {
	r.Helper()
	label, file, err := cut(r, r.store(), request)
	r.check(err)
	got, times := play(file)
	if !slices.Equal(got, want) {
		r.Fatalf("the clip from %v has %d pictures, which are not the %d that were sent", label.Start, len(got), len(want))
	}
	for i := range times {
		times[i] += label.Start.Sub(dusk)
	}
	return times
}
