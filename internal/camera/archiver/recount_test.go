package archiver

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
)

const countedStep = 40 * ms

// sparsely returns sixty pictures that were taken at those times. Only one in so many has its own, and the rest are counted on from that.
func sparsely(taken func(shown int) time.Duration, every int, bFrames bool) (units []unit) {
	var anchor int
	open := make(chan struct{})
	for n := range 61 {
		shown, reordering := n, time.Duration(0)
		if bFrames {
			shown, reordering = max(0, n+[]int{-1, 2, -1}[n%3]), time.Second
		}
		if n%every == 0 {
			anchor = shown
		}
		pts := taken(anchor) + time.Duration(shown-anchor)*countedStep
		units = append(units, unit{arrived: taken(n), Unit: ingest.Unit{PTS: pts, DTS: pts - reordering, Shown: shown, Counted: n%every != 0, Ended: open}})
	}
	return units
}

func recounted(units []unit) (out []unit) {
	var r recount
	for n, u := range units {
		out = append(out, r.pass([]unit{u}, u.arrived, n == len(units)-1)...)
	}
	return out
}

// changing takes each step from a picture on so much longer.
func changing(from, steps int, by time.Duration) func(int) time.Duration {
	return func(n int) time.Duration {
		return time.Duration(n)*countedStep + time.Duration(min(max(n-from, 0), steps))*by
	}
}

func TestPicturesWithNoTimestampsKeepTheirTimesWhenTheirRateChanges(t *testing.T) {
	for _, tc := range []struct {
		rule    string
		taken   func(int) time.Duration
		bFrames bool
		within  time.Duration
	}{
		{"it is steady", changing(0, 0, 0), true, 0},
		{"it halves", changing(20, 99, countedStep), false, 0},
		{"between two timestamps", changing(22, 99, countedStep), false, linkJitter},
		{"it pauses", changing(22, 1, 300*ms), false, linkJitter},
		{"for longer than pictures wait", changing(22, 1, 2*time.Second), false, 0},
		{"it falls among B-frames", changing(19, 99, countedStep/2), true, 0},
		{"or doubles", changing(19, 99, -countedStep/2), true, 0},
	} {
		got := recounted(sparsely(tc.taken, 5, tc.bFrames))
		for _, u := range got[:57] { // the last may be shown after any that has a timestamp
			if out := u.PTS - tc.taken(u.Shown); out.Abs() > tc.within || len(got) != 61 {
				t.Errorf("%s: picture %d of %d is out by %v", tc.rule, u.Shown, len(got), out)
			}
		}
	}
}

func TestACountStandsThroughAStallAJumpOrALoss(t *testing.T) {
	for rule, change := range map[string]func(n int, u *unit){
		"a stall":        func(_ int, u *unit) { u.arrived = max(u.arrived, 38*countedStep) },
		"a jump forward": func(_ int, u *unit) { u.PTS += time.Minute },
		"a jump back":    func(_ int, u *unit) { u.PTS -= time.Minute },
		"a loss":         func(n int, u *unit) { u.PTS, u.arrived, u.Lost = u.PTS+200*ms, u.arrived+200*ms, n == 30 },
	} {
		sent := sparsely(changing(0, 0, 0), 10, false)
		for n := 30; n < len(sent); n++ {
			change(n, &sent[n])
		}
		if !slices.EqualFunc(recounted(sent), sent, func(a, b unit) bool { return a.PTS == b.PTS }) {
			t.Errorf("%s has moved some pictures", rule)
		}
	}
}

func TestCountedPicturesWaitOnlyBrieflyAndKeepTheirVerdicts(t *testing.T) {
	sent := sparsely(changing(0, 99, countedStep), 6, false)
	var r recount
	if at := sent[3].arrived; len(r.pass(slices.Clone(sent[:4]), at, false)) != 1 || len(r.pass(nil, at+mostCounted, false)) != 3 {
		t.Error("they do not wait, or wait too long")
	}
	got := recounted(slices.Insert(sent, 6, unit{verdict: true, arrived: sent[5].arrived, Unit: ingest.Unit{PTS: sent[5].PTS}}))
	if !got[6].verdict || got[6].PTS != got[5].PTS {
		t.Errorf("the verdict on %v is of %v", got[5].PTS, got[6].PTS)
	}
}

func TestACountedPictureKeepsItsTimeThoughTheNextTimestampIsLongInComing(t *testing.T) {
	t.Parallel()
	for _, by := range []time.Duration{30 * ms, 80 * ms} {
		taken := changing(20, 99, by)
		var sent []ingest.Unit
		for n, u := range sparsely(taken, 10, false) {
			u.Codec, u.Data, u.Key = ingest.H264, plain().units[n].Data, plain().units[n].Key
			sent = append(sent, u.Unit)
		}
		wantArchivedAt(t, sent, taken)
	}
}

// wantArchivedAt gives an Archiver each unit as it is taken, and checks its time in a clip, which must have no hole.
func wantArchivedAt(t *testing.T, sent []ingest.Unit, taken func(int) time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		for n, u := range sent {
			time.Sleep(time.Until(dusk.Add(taken(n))))
			u.Arrived, u.Ended = time.Now(), t.Context().Done()
			a.Unit(source.ID{Connection: 1}, u)
		}
		r.check(a.Close())
		label, file, err := cut(t, r.store(), between(0, taken(len(sent)-1)))
		r.check(err)
		_, times := play(file)
		for n := range sent {
			if len(times) != len(sent) || times[n] != taken(n) || label.Holes > 0 {
				t.Fatalf("it lists %s, and from %d on they are at %v", told(t, r.store(), 0, taken(len(sent))), n, times[min(n, len(times)):])
			}
		}
	})
}

func TestCountedPicturesAreNotSpreadOverAPause(t *testing.T) {
	const pause, slower = 2 * time.Second, 80 * ms
	for _, bFrames := range []bool{false, true} {
		taken := changing(25, 1, pause)
		sent := sparsely(taken, 10, bFrames)
		for n := 26; n < len(sent); n++ {
			sent[n].arrived += slower
		}
		for _, u := range recounted(sent) {
			inside := u.PTS > taken(25)+10*countedStep && u.PTS < taken(26)-slower
			if out := u.PTS - taken(u.Shown); inside || !bFrames && out.Abs() > slower {
				t.Errorf("with B-frames %v, picture %d is out by %v", bFrames, u.Shown, out)
			}
		}
	}
}

func TestMPEGTSWithOneTimestampInFiveIsRecordedAtItsTimesWhenItsSourceSlows(t *testing.T) {
	stream := ffmpeg(`-f lavfi -i testsrc2=size=96x64:rate=25 -frames:v 51 -c:v libx264 -preset ultrafast -g 12
		-vf select=lt(n\,20)+not(mod(n\,2)) -fps_mode passthrough -omit_video_pes_length 0 -f mpegts -`)
	n := -1
	for p := range slices.Chunk(stream, 188) {
		if string(p[1:3]) != "\x41\x00" {
			continue
		}
		if n++; n%5 != 0 {
			_, header, _ := bytes.Cut(p[4:], []byte("\x00\x00\x01\xe0"))
			header[3] = 0
		}
	}
	source := testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{}, io.NopCloser(bytes.NewReader(stream))))
	var sent []ingest.Unit
	for u, err := source.Read(); err == nil; u, err = source.Read() {
		sent = append(sent, u)
	}
	if len(sent) != 51 {
		t.Fatalf("%d are read", len(sent))
	}
	wantArchivedAt(t, sent, changing(20, 99, countedStep))
}
