package archiver

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/abema/go-mp4"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
)

var arrivalSeeds = flag.Int("arrival-seeds", 2, "how many flights of each kind are held to their arrivals")

// shelf is a store in memory, of a cutter's writes.
type shelf []write

func (s *shelf) take(writes []write) {
	for _, w := range writes {
		if n := len(*s) - 1; n >= 0 && (*s)[n].piece.SameAs(w.piece) {
			w.data, *s = append((*s)[n].data, w.data...), (*s)[:n]
		}
		*s = append(*s, w)
	}
}

func (shelf) Cameras(context.Context) ([]string, error) { return nil, nil }

// Pieces knows only what their names say.
func (s shelf) Pieces(_ context.Context, _ string, from time.Time) iter.Seq2[archive.Piece, error] {
	var pieces []archive.Piece
	for _, w := range s {
		if p, _ := archive.ParseKey(w.piece.Key()); !p.Start.Before(from) {
			p.Size = int64(len(w.data))
			pieces = append(pieces, p)
		}
	}
	slices.SortStableFunc(pieces, func(a, b archive.Piece) int { return a.Start.Compare(b.Start) })
	return func(yield func(archive.Piece, error) bool) {
		slices.Values(pieces)(func(p archive.Piece) bool { return yield(p, nil) })
	}
}

func (s shelf) Open(_ context.Context, _ string, p archive.Piece) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(s[slices.IndexFunc(s, func(w write) bool { return w.piece.SameAs(p) })].data)), nil
}

// account is all that a reader is told of a flight. Its times are from dusk.
type account struct {
	archive.Listing
	estimates, filmedBy []time.Duration // of each frame
	readings            []archive.Reading
}

// accountOf records some units, and reads the list and the clip of each take.
func accountOf(t *testing.T, units []unit) (a account) {
	var s shelf
	var flushed time.Duration
	c := cutter{last: archive.Piece{Recorder: archive.NewRecorder()}}
	for _, u := range units {
		for ; flushed+flushEvery <= u.arrived; flushed += flushEvery {
			s.take(c.flush(flushed + flushEvery))
		}
		u.epoch, u.basis = dusk, "arrival"
		c.add(u)
	}
	c.finish()
	s.take(c.flush(flushed))
	request := between(-time.Minute, time.Hour/2)
	a.Listing = testkit.Must(archive.List(t.Context(), s, name, request.From, request.To, dusk))
	var takes []string
	for _, w := range s {
		takes = append(takes, fmt.Sprintf("%s-%d", w.piece.Recorder, w.piece.Take))
	}
	for _, request.Take = range slices.Compact(takes) {
		a.read(t, testkit.Must(testkit.Must(archive.PlanClip(t.Context(), s, request)).Cut(t.Context(), s)))
	}
	return a
}

func (a *account) read(t *testing.T, clip *archive.Clip) {
	var note struct {
		Estimated bool
		FilmedBy  archive.Time `json:"filmed_by"`
		Arrivals  archive.Received
	}
	box := testkit.Must(mp4.ExtractBoxWithPayload(clip, nil, mp4.BoxPath{mp4.BoxTypeFree()}))[0]
	testkit.Must(0, json.Unmarshal(box.Payload.(*mp4.Free).Data, &note))
	track, at := testkit.Must(mp4.Probe(clip)).Tracks[0], clip.Start.Sub(dusk)
	for n, sample := range track.Samples {
		a.estimates = append(a.estimates, at)
		a.filmedBy = append(a.filmedBy, clip.Start.Sub(dusk)+time.Duration(*note.Arrivals.Ms[n])*ms)
		at += time.Duration(sample.TimeDelta) * second / time.Duration(track.Timescale)
	}
	a.readings = append(a.readings, archive.Readings(clip)...)
	if last := dusk.Add(slices.Max(a.filmedBy)); !note.Estimated || !note.FilmedBy.Equal(last) || !clip.FilmedBy.Equal(last) {
		t.Errorf("its last frame came at %v; the label says %v, and the clip %v and estimated %v", last, clip.FilmedBy, note.FilmedBy, note.Estimated)
	}
}

// falsehood returns the first thing that it states and is false, or should state and does not, given when each frame came.
func (a account) falsehood(came []time.Duration) string {
	if len(a.filmedBy) != len(came) {
		return fmt.Sprintf("it has %d frames of %d", len(a.filmedBy), len(came))
	}
	var late, over time.Duration
	var last time.Time
	for _, s := range a.Spans {
		late, over, last = max(late, time.Duration(s.LateMS)*ms), max(over, time.Duration(s.SilencesOverMS)*ms), laterOf(last, s.FilmedBy.Time)
	}
	if last.Sub(dusk) != slices.Max(a.filmedBy) {
		return fmt.Sprintf("its list says that all was filmed by %v", last)
	}
	listed := func(from, to time.Duration) bool {
		return slices.ContainsFunc(a.Silences, func(s archive.Silence) bool { return s.From.Sub(dusk) < from+ms && s.To.Sub(dusk) > to-ms })
	}
	for n, at := range came {
		switch {
		case a.filmedBy[n] < at || a.filmedBy[n] >= at+ms:
			return fmt.Sprintf("frame %d came at %v, and is said to have at %v", n, at, a.filmedBy[n])
		case a.estimates[n]+late < at-ms:
			return fmt.Sprintf("frame %d came at %v, and is dated %v and at most %v late", n, at, a.estimates[n], late)
		case slices.ContainsFunc(a.Silences, func(s archive.Silence) bool { return s.From.Sub(dusk) < at && at < s.To.Sub(dusk) }):
			return fmt.Sprintf("frame %d came at %v, in a silence", n, at)
		case n > 0 && at-came[n-1] > over+2*ms && !listed(came[n-1], at):
			return fmt.Sprintf("nothing came from %v to %v, and that is not listed with those over %v", came[n-1], at, over)
		}
	}
	for _, h := range a.HolesIn("") {
		if h.Cause == archive.Source && !listed(h.From.Sub(dusk), h.To.Sub(dusk)) {
			return fmt.Sprintf("the hole from %v to %v is within no silence", h.From.Sub(dusk), h.To.Sub(dusk))
		}
	}
	return ""
}

// series returns so many times.
func series(count int, of func(n time.Duration) time.Duration) (all []time.Duration) {
	for n := range time.Duration(count) {
		all = append(all, of(n))
	}
	return all
}

// stamped returns the units of a camera whose timestamps say 25 a second.
func stamped(came []time.Duration) (units []unit) {
	for n, at := range came {
		units = append(units, unit{Unit: long().units[n], arrived: at})
	}
	return units
}

// unstamped returns those of a camera with no timestamps that was called at dusk, and has a keyframe in so many.
func unstamped(stated time.Duration, keyEvery int) func(came []time.Duration) []unit {
	return func(came []time.Duration) (units []unit) {
		for n, at := range came {
			of := plain().units[min(n%keyEvery, 1)]
			if n > 0 && at-came[n-1] > 3*second { // as a reencoder does
				of = plain().units[0]
			}
			units = append(units, unit{Unit: ingest.Unit{Codec: of.Codec, Data: of.Data, Key: of.Key, NoDTS: true}, arrived: at, stated: stated, reencoded: true, untimed: true})
		}
		return units
	}
}

// twins are two flights that bring the same bytes at the same times. No estimate can be right of both.
type twins struct {
	units       func(came []time.Duration) []unit
	came        []time.Duration
	taken, twin []time.Duration
	// The most that the first one's frames are dated too early and too late, to a tenth of a second.
	early, late time.Duration
	silences    int
}

func twinFlights() map[string]twins {
	const tick = second / 30
	at30 := func(count int, comes func(taken time.Duration) time.Duration) []time.Duration {
		return series(count, func(n time.Duration) time.Duration { return comes(n * tick) })
	}
	rushes := func(rushed time.Duration) []time.Duration {
		return series(242, func(n time.Duration) time.Duration {
			if n <= 140 {
				return max(n*tick, 100*(tick-rushed)+n*rushed)
			}
			return max(n*tick, 140*tick+8*second+(n-140)*rushed)
		})
	}
	thin := at30(601, func(at time.Duration) time.Duration { return max(at, 2*at-6*second) })
	backlog := at30(601, func(at time.Duration) time.Duration { return max(at, 3*second+at/2) })
	uneven := filmed(15, 4, 10, 6, 30, 2, 15, 7, 30, 1).taken
	paused := series(750, func(n time.Duration) time.Duration { return n*frame + min(n/110, 1)*6*second })
	draining := series(240, func(n time.Duration) time.Duration { return 3*second + n*frame*94/100 })
	at25 := func(count int) []time.Duration {
		return series(count, func(n time.Duration) time.Duration { return n * frame })
	}
	stalled := at25(850)
	for n := 200; n < len(stalled); n++ {
		stalled[n] = max(stalled[n], 9500*ms, stalled[n-1]+37*ms)
	}
	at15 := series(len(uneven), func(n time.Duration) time.Duration { return min(n*second/15, uneven[n]) })
	return map[string]twins{
		"a link that stays too thin, or a camera that has slowed":            {unstamped(tick, 1), thin, at30(601, onTime), thin, 0, 14 * second, 0},
		"a backlog that drains at 60 a second, or a camera that begins so":   {unstamped(0, 1), backlog, at30(601, onTime), backlog, 0, 3 * second, 0},
		"a camera that slows and speeds up, or a link that is thin":          {unstamped(tick, 1), uneven, uneven, at15, 2 * second, 0, 0},
		"rushes of 100 a second about a stall, or such a camera that pauses": {unstamped(0, 1), rushes(10 * ms), at30(242, onTime), rushes(10 * ms), second, 2300 * ms, 1},
		"rushes of 50 a second about a stall, or such a camera that pauses":  {unstamped(0, 1), rushes(20 * ms), at30(242, onTime), rushes(20 * ms), second, 1300 * ms, 1},
		"a stall that drains very slowly, or a pause and a faster camera":    {unstamped(0, 25), stalled, at25(850), stalled, 0, 1500 * ms, 1},
		"a pause that timestamps leave out, or a queue that never drains":    {stamped, paused, paused, at25(750), 6 * second, 0, 1},
		"a first queue that drains evenly, or timestamps that run fast":      {stamped, draining, at25(240), draining, 0, 3 * second, 0},
	}
}

func TestNothingFalseIsSaidOfEitherOfTwoFlightsThatArriveAlike(t *testing.T) {
	t.Parallel()
	for story, f := range twinFlights() {
		a := accountOf(t, f.units(f.came))
		if what := a.falsehood(f.came); what != "" {
			t.Errorf("%s: %s", story, what)
			continue
		}
		var early, late time.Duration
		for n, at := range a.estimates {
			early, late = max(early, f.taken[n]-at), max(late, at-f.taken[n])
			if by := a.filmedBy[n]; f.taken[n] > by || f.twin[n] > by {
				t.Fatalf("%s: frame %d was filmed at %v or %v, and is said to have been by %v", story, n, f.taken[n], f.twin[n], by)
			}
		}
		if early.Round(100*ms) > f.early || late.Round(100*ms) > f.late {
			t.Errorf("%s: frames are dated up to %v early, and %v late", story, early, late)
		}
		if len(a.Silences) != f.silences || len(a.Holes) > f.silences {
			t.Errorf("%s: it has the silences %v, and the holes %v", story, a.Silences, a.Holes)
		}
	}
}

// Arrivals do not show where in a stall or a burst a camera paused or changed its pace, so some of these estimates are out.
func TestNothingFalseIsSaidOfFramesWithNoTimestampsWhenOneFaultHidesAnother(t *testing.T) {
	t.Parallel()
	kinds := []string{"pause stall", "pause bursts", "slows blocks", "slows jitter", "blocks stall", "behind stall", "stall stall",
		"skips stall", "wanders", "wanders stall", "wanders blocks", "falters jitter", "strays", "rare-bursts"}
	if wrong, far := misdatedFlights(kinds...); len(wrong) > 17 || far > 1 {
		t.Errorf("%d flights of 112 are dated wrongly, %d of them by far:\n%s", len(wrong), far, strings.Join(wrong, "\n"))
	}
	for _, kind := range kinds {
		for seed := range uint64(*arrivalSeeds) {
			f := newUntimedFlight(2000 + seed)
			for fault := range strings.FieldsSeq(kind) {
				untimedFaults[fault](f)
			}
			if what := accountOf(t, unstamped(0, int(second/f.step))(f.came)).falsehood(f.came); what != "" {
				t.Errorf("%s: %s", f.story, what)
			}
		}
	}
}

func TestNothingFalseIsSaidOfACameraWithTimestampsWhateverItsLinkDoes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3 * *arrivalSeeds) {
		luck := rand.New(rand.NewPCG(seed, 7))
		draw := func(most time.Duration) time.Duration { return time.Duration(luck.Int64N(int64(most))) }
		var units []unit
		var came []time.Duration
		var paused, stalled, last time.Duration
		latency := time.Duration(seed%3) * draw(second)
		for n, each := range long().units {
			if luck.IntN(100) == 0 {
				paused += draw(3 * second)
			}
			if each.PTS += paused; luck.IntN(200) == 0 {
				stalled = time.Duration(n)*frame + paused + draw(5*second)
			}
			last = max(last+ms, stalled, time.Duration(n)*frame+paused+draw(30*ms))
			each.Held = latency
			units, came = append(units, unit{Unit: each, arrived: last}), append(came, last+latency)
		}
		a := accountOf(t, units)
		if what := a.falsehood(came); what != "" || len(a.Unknown) != 2 {
			t.Errorf("seed %d: %s; it does not know %v", seed, what, a.Unknown)
		}
	}
}

// It brings the same bytes at the same times as a camera whose timestamps run 5% fast.
func TestAPositionThatIsMatchedByArrivalSaysOnlyWhenItCame(t *testing.T) {
	t.Parallel()
	came := series(700, func(n time.Duration) time.Duration { return n * frame * 100 / 105 })
	units, log := stamped(came), new(telemetry.Log)
	for at := -second; at < 30*second; at += 100 * ms {
		log.Post(dusk.Add(at), fmt.Sprintf(`{"at":%d}`, at))
	}
	log.Upstream(150 * ms)
	for n := range units {
		units[n].Telemetry, units[n].Arrived = log, dusk.Add(came[n])
	}
	a := accountOf(t, units)
	if len(a.readings) < 250 {
		t.Fatalf("it has %d readings", len(a.readings))
	}
	for _, r := range a.readings {
		var posted struct{ At time.Duration }
		testkit.Must(0, json.Unmarshal(r.Values, &posted))
		n, _ := slices.BinarySearch(a.estimates, a.estimates[0]+time.Duration(r.FromMs)*ms-ms)
		before := time.Duration(r.BeforeArrivalMs) * ms
		if !r.ByArrival || (r.Measured.Sub(dusk)-posted.At).Abs() > 2*ms || (came[n]-posted.At-before).Abs() > ms {
			t.Fatalf("frame %d came at %v, and has %+v, which was posted at %v", n, came[n], r, posted.At)
		}
	}
}

func TestEachOfManyGapsBetweenTwoKeyframesIsListed(t *testing.T) {
	t.Parallel()
	for rule, comes := range map[string]func(taken time.Duration) time.Duration{
		"as they are filmed": onTime,
		"in one rush":        func(at time.Duration) time.Duration { return max(at, min(at/(2*second), 1)*30*second) },
	} {
		v, gaps := encode(ingest.MPEG4, "96x64", 8, "-c:v mpeg4 -g 500 -sc_threshold 1000000000 -f mp4 -bsf:v dump_extra"), 0
		var units []unit
		var came []time.Duration
		for n, each := range v.units {
			if n > 50 && n%10 == 0 {
				gaps++
			}
			each.PTS += time.Duration(gaps) * 1500 * ms
			units, came = append(units, unit{Unit: each, arrived: comes(each.PTS), reencoded: true}), append(came, comes(each.PTS))
		}
		a := accountOf(t, units)
		damaged := slices.ContainsFunc(a.Holes, func(h archive.Hole) bool { return h.Cause.Damages() })
		if what := a.falsehood(came); what != "" || len(a.Holes) != gaps || damaged {
			t.Errorf("%s: %s; it has %d gaps, and lists %v", rule, what, gaps, a.Holes)
		}
	}
}

func TestAnOutageThatEndsBetweenKeyframesHasNoFrames(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units, func(i int, u *unit) bool {
		u.Lost, u.Unqueued, u.Ended = i == 610, true, make(chan struct{})
		return i < 110 || i >= 610
	})
	r.stop()
	r.wantListed(30*second, "h264 0-30, source 4.4-24.4, loss 24.4-25")
	if _, _, err := cut(t, r.store(), between(20*second, 20*second)); err == nil {
		t.Error("a time in it has a frame")
	}
}

func TestACameraThatIsStartedAgainHasLostNothingOnItsWay(t *testing.T) {
	t.Parallel()
	for off, want := range map[time.Duration]string{600 * ms: "h264 0-8.6, source 4.4-5", 3 * second: "h264 0-11, source 4.4-7.4"} {
		r := newRig(t)
		r.send(slices.Concat(plain().units[:110], plain().units[:90]), func(i int, u *unit) bool {
			if u.Lost, u.Unqueued = i == 110, true; i >= 110 { // its packets are counted anew
				u.arrived += off
			}
			return true
		})
		r.stop()
		r.wantListed(8*second+off, want)
	}
}

func TestNoHoleBeginsBeforeTheLastFrameOfAConnectionArrived(t *testing.T) {
	t.Parallel()
	for cause, want := range map[archive.Cause]string{archive.Source: "source 13.96-17", archive.Restart: "restart 13.96-17"} {
		r := newRig(t)
		r.send(plain().units[:200], func(i int, u *unit) bool { u.arrived += time.Duration(min(i/110, 1)) * 6 * second; return true })
		r.pass(17 * second)
		r.send(plain().units[:25], func(i int, u *unit) bool {
			if i == 0 {
				u.after = cause
			}
			return true
		})
		r.stop()
		r.wantListed(18*second, "h264 0-8, h264 17-18, "+want+", unknown 8-13.96")
	}
}

func TestFramesThatArriveAndCannotBeKeptAreNoSilence(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units[:100], nil)
	r.pass(7 * second)
	r.send(plain().units[10:75], nil)
	r.stop()
	r.wantListed(9*second, "h264 0-4, h264 7.6-9.6, source 4-7, skipped 7-7.6")
}

func TestAFrameIsNotSaidToBeFilmedByATimeThatTheClockHasSkipped(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(plain().units[:50], func(i int, _ *unit) bool {
		if i == 35 {
			r.epoch = dusk.Add(time.Hour)
		}
		return true
	})
	r.stop()
	label, _, err := cut(t, r.store(), between(40*frame, 40*frame))
	if r.check(err); label.FrameFilmedBy.Sub(dusk) != time.Hour+40*frame || len(r.last.Arrivals.Silences) > 0 {
		t.Errorf("it was filmed by %v, with the silences %v", label.FrameFilmedBy, r.last.Arrivals.Silences)
	}
}

func TestASilenceIsListedThoughItsFramesAreDatedMinutesEarlier(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.send(long().units, func(i int, u *unit) bool {
		u.arrived += time.Duration(min(i/50, 6)) * 40 * second
		return true
	})
	r.stop()
	l := testkit.Must(archive.List(t.Context(), r.store(), name, dusk.Add(170*second), dusk.Add(171*second), dusk))
	if len(l.Silences) != 1 {
		t.Errorf("it lists %+v", l)
	}
}

// Its last B-frames were never sent, and no frame that came is built on them.
func TestACameraThatIsKilledAmongItsBFramesHasLostNothingOnItsWay(t *testing.T) {
	t.Parallel()
	v := encode(ingest.H264, "96x64", 5, "-c:v libx264 -g 25 -bf 2 -x264-params b-adapt=0:scenecut=0 -f mpegts")
	for _, sent := range []int{110, 111, 112} {
		r := newRig(t)
		r.send(slices.Concat(v.units[:sent], v.units), func(i int, u *unit) bool {
			if u.Lost, u.Unqueued = i == sent, true; i >= sent {
				u.arrived += 3 * second
			}
			return true
		})
		r.stop()
		if listed := told(t, r.store(), 0, 10*second); strings.Contains(listed, "loss") || !strings.Contains(listed, "source") {
			t.Errorf("after %d frames, it lists %s", sent, listed)
		}
	}
}
