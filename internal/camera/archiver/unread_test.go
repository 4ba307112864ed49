package archiver

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// recordUnread has a gateway record 20 s with no time to read them. The picture at 12.4 s lacks its end. It is for a test in a bubble.
func recordUnread(t *testing.T) *rig {
	a, r := startAtDusk(t)
	a.Close()
	fleet := testkit.Must(StartFleet(r.Config))
	call := testkit.Must(fleet.Connect(name, nil))
	for i, u := range plain().units[:500] {
		if u.Arrived = time.Now(); i == 310 {
			u.Data = slices.Concat(u.Data[:len(u.Data)/2], []byte{0x80})
		}
		call.Unit(source.ID{}, u)
		time.Sleep(frame)
	}
	r.check(fleet.Close())
	return r
}

func TestAPictureThatIsYetToBeReadIsNotListedAsSound(t *testing.T) {
	t.Parallel()
	plain()
	recorded := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		testkit.Must(0, os.CopyFS(recorded+"/"+name, os.DirFS(recordUnread(t).Dir+"/"+name)))
	})
	server := s3test.Start(t)
	c := Config{Dir: recorded, Camera: name, Store: testkit.Must(archive.OpenS3(server.URL)), Log: slog.New(slog.DiscardHandler)}
	want := func(unchecked int, listed string) {
		t.Helper()
		testkit.Must(Upload(t.Context(), c))
		for _, store := range []archive.Store{archive.Dir(c.Dir), c.Store, archive.Dir(server.Dir)} {
			l := testkit.Must(archive.List(t.Context(), store, name, dusk, dusk.Add(20*second), dusk))
			if got := told(t, store, 0, 20*second); got != listed || len(l.Unchecked()) != unchecked {
				t.Errorf("%T lists %s, of which %v is unchecked", store, got, l.Unchecked())
			}
		}
	}
	want(1, "h264 0-20")
	a := &Archiver{Config: c, disk: newDisk(c)}
	a.disk.takeStock()
	a.proofread(t.Context(), verify.NewAllowance(1))
	want(0, "h264 0-20, loss 12.4-13")
}

func TestAPictureThatIsYetToBeReadStaysSoInABucketsCopy(t *testing.T) {
	t.Parallel()
	plain()
	synctest.Test(t, func(t *testing.T) {
		r := recordUnread(t)
		r.check(os.RemoveAll(r.unreadNote("")))
		store, puts := newMemory(), 0
		u := r.uploaderTo(store)
		pieces, _ := r.lists()
		for _, p := range pieces {
			r.check(os.WriteFile(strings.TrimSuffix(r.path(p.Key()), "mp4")+"check", []byte("yet"), 0o600))
		}
		store.fault = func(method string, _ archive.Piece) error {
			puts += strings.Count(method, "PUT")
			return nil
		}
		if r.work(u, 10*second); puts != 2*len(pieces) {
			t.Errorf("%d pieces and their marks are sent as %d objects", len(pieces), puts)
		}
		fleet := testkit.Must(StartFleet(r.Config))
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		fleet.Proofread(ctx, verify.NewAllowance(1))
		r.check(fleet.Close())
		r.wantListed(20*second, "h264 0-20, loss 12.4-13")
	})
}

func TestAPictureThatThereWasNoTimeToReadIsListedLater(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		r := recordUnread(t)
		fleet := testkit.Must(StartFleet(r.Config))
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		fleet.Proofread(ctx, verify.NewAllowance(1))
		r.check(fleet.Close())
		r.wantListed(20*second, "h264 0-20, loss 12.4-13")
		r.wantClip(between(13*second, 20*second), v.pictures[325:500])
		store := newMemory()
		r.work(r.uploaderTo(store), 10*second)
		if left, _ := os.ReadDir(r.unreadNote("")); len(left) > 0 || len(store.objects) != 3 || told(t, store, 0, 20*second) != "h264 0-20, loss 12.4-13" {
			t.Errorf("%d are left to read, and the store has %v", len(left), store.keys())
		}
	})
}

func TestAPieceThatIsDeletedBeforeItIsReadIsReadFromTheStore(t *testing.T) {
	t.Parallel()
	plain()
	recorded := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		testkit.Must(0, os.CopyFS(recorded+"/"+name, os.DirFS(recordUnread(t).Dir+"/"+name)))
	})
	c := Config{Dir: recorded, Camera: name, Store: testkit.Must(archive.OpenS3(s3test.Start(t).URL)), Log: slog.New(slog.DiscardHandler)}
	testkit.Must(Upload(t.Context(), c))
	u := &uploader{disk: newDisk(c), store: c.Store}
	u.takeStock()
	pieces, _ := u.lists()
	for _, p := range pieces {
		testkit.Must(0, u.release(t.Context(), p))
	}
	for _, u.store = range []bucket{newMemory(), c.Store} { // at first it lacks its volume
		(&Archiver{Config: c, disk: u.disk, uploader: u}).proofread(t.Context(), verify.NewAllowance(1))
	}
	testkit.Must(Upload(t.Context(), c))
	l := testkit.Must(archive.List(t.Context(), c.Store, name, dusk, dusk.Add(20*second), dusk))
	if got := told(t, c.Store, 0, 20*second); got != "h264 0-20, loss 12.4-13" || len(l.Unchecked()) > 0 {
		t.Errorf("the store lists %s, of which %v is unchecked", got, l.Unchecked())
	}
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// cutShort returns a unit that lacks its end.
func cutShort(u ingest.Unit) ingest.Unit {
	u.Data = slices.Concat(u.Data[:len(u.Data)*3/4], []byte{0x80})
	return u
}

func TestDamageIsListedWhateverTheLiveDecoderSays(t *testing.T) {
	t.Parallel()
	v := plain()
	for _, tc := range []struct {
		rule      string
		cut       []int
		decoded   func(i int) bool // in time, and found whole
		malformed map[int]int      // at which unit the decoder says so of which
		want      string
	}{
		{"a picture that it never comes to is read", []int{5}, func(i int) bool { return i > 20 }, nil, "h264 0-14, loss 0.2-1"},
		{"and so is one in the midst of those that it does", []int{60}, func(i int) bool { return i < 55 || i >= 75 }, nil, "h264 0-14, loss 2.4-3"},
		{"a damaged keyframe repairs nothing", []int{70, 75}, func(i int) bool { return i < 70 || i >= 100 }, map[int]int{70: 70}, "h264 0-14, loss 2.8-4"},
		{"nor does one that only the decoder finds so", nil, func(i int) bool { return i < 70 || i >= 100 }, map[int]int{70: 70, 75: 75}, "h264 0-14, loss 2.8-4"},
		{"a verdict counts though its piece is finished", nil, func(i int) bool { return i < 240 }, map[int]int{300: 240}, "h264 0-14, loss 9.6-10"},
	} {
		synctest.Test(t, func(t *testing.T) {
			a, r := startAtDusk(t)
			id := func(i int) source.ID { return source.ID{Connection: 1, Ticks: v.units[i].PTS.Milliseconds() * 90} }
			for i, u := range v.units[:350] {
				if u.Arrived = time.Now(); slices.Contains(tc.cut, i) {
					u = cutShort(u)
				}
				if a.Unit(id(i), u); tc.decoded(i) {
					a.Picture(source.Picture{ID: id(i)})
				} else if n, says := tc.malformed[i]; says {
					a.Picture(source.Picture{ID: id(n), Damaged: true, Malformed: true})
				}
				time.Sleep(frame)
			}
			r.check(a.Close())
			if got := strings.Replace(told(t, r.store(), 0, 14*second), "-3, loss 3-", "-", 1); got != tc.want {
				t.Errorf("%s: it lists %s, want %s", tc.rule, got, tc.want)
			}
		})
	}
}

func TestAPictureIsReadAtOnceIfItsPieceCanHaveNoNote(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		a.Close()
		r.check(os.WriteFile(filepath.Clean(r.unreadNote("")), nil, 0o600))
		fleet := testkit.Must(StartFleet(r.Config)) // with no allowance
		units := slices.Clone(v.units)
		units[10] = cutShort(units[10])
		fly(fleet, "", units)
		r.check(fleet.Close())
		r.wantListed(second, "h264 0-1, loss 0.4-1")
	})
}

func TestNoNoteOutlivesItsPiece(t *testing.T) {
	t.Parallel()
	plain()
	for _, stored := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			r, most := recordUnread(t), 0
			if r.Keep = second; stored {
				r.work(r.uploaderTo(newMemory()), time.Minute)
				most = 1 // the bookmark
			} else {
				r.runFor(time.Minute, second)
			}
			pieces := r.piecesIn(os.DirFS(r.path("")))
			if notes, _ := os.ReadDir(r.unreadNote("")); len(notes) > most || len(pieces) > 0 {
				t.Errorf("with a store %v, %d pieces leave %v", stored, len(pieces), notes)
			}
		})
	}
}

// Earlier releases added the keys of deleted pieces to their notes.
func TestANoteThatNamesADeletedPieceBecomesTheBookmark(t *testing.T) {
	r := newRig(t)
	p := archive.Piece{Format: archive.Format{Codec: "h264", Basis: "arrival"}, Start: dusk, Length: second, Recorder: "0123456789ab", Number: 1, Take: 1, Cause: archive.None}
	r.check(r.writeWhole(r.unreadNote(p.UnreadName()), []byte("\n\n"+p.Key())))
	r.takeStock()
	(&Archiver{Config: r.Config, disk: r.disk}).proofread(t.Context(), verify.NewAllowance(1))
	if exists(r.unreadNote(p.UnreadName())) || !exists(r.bookmarkPath(dusk)) {
		t.Errorf("it has %v", testkit.Must(os.ReadDir(r.unreadNote(""))))
	}
}

func TestDamageThatOnlyADecoderCanFindIsNotListedAsSoundWhenNoneRuns(t *testing.T) {
	t.Parallel()
	v := encode(ingest.MPEG2, "96x64", 1, "-c:v mpeg2video -g 25 -f mpegts")
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		for i, u := range v.units {
			if u.Arrived = time.Now(); i == 10 {
				u = cutShort(u)
			}
			a.Unit(source.ID{Connection: 1}, u)
			time.Sleep(frame)
		}
		r.check(a.Close())
		if l := testkit.Must(archive.List(t.Context(), r.store(), name, dusk, dusk.Add(second), dusk)); len(l.Holes) != 1 || l.Holes[0].From.Sub(dusk) != 10*frame || len(l.Unchecked()) > 0 {
			t.Errorf("it lists %+v and the holes %+v", l.Spans, l.Holes)
		}
	})
}

func TestAStopReadsWhatThereWasNoTimeForAMomentBefore(t *testing.T) {
	t.Parallel()
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		a.Close()
		fleet := testkit.Must(StartFleet(r.Config))
		fly(fleet, "", v.units)
		fleet.allowance.Store(verify.NewAllowance(1))
		r.check(fleet.Close())
		if l := testkit.Must(archive.List(t.Context(), r.store(), name, dusk, dusk.Add(second), dusk)); len(l.Spans) != 1 || len(l.Unchecked()) > 0 {
			t.Errorf("it lists %+v", l.Spans)
		}
	})
}
