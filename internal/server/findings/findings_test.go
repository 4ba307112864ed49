package findings

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/server/share"
)

// memory is a share.Store for one writer.
type memory struct {
	objects map[string][]byte
	refuses string // the keys that have this in them
}

func (m *memory) Put(_ context.Context, key string, data []byte) error {
	if m.refuses != "" && strings.Contains(key, m.refuses) {
		return errors.New("refused")
	}
	m.objects[key] = data
	return nil
}

func (m *memory) PutOnce(ctx context.Context, key string, data []byte) error {
	if _, err := m.Get(ctx, key, 1); err == nil {
		return nil
	}
	return m.Put(ctx, key, data)
}

func (m *memory) Get(_ context.Context, key string, _ int64) ([]byte, error) {
	if m.objects[key] == nil || m.refuses != "" && strings.Contains(key, m.refuses) {
		return nil, errors.New("no answer")
	}
	return m.objects[key], nil
}

func (m *memory) List(_ context.Context, folder, after string, most int) (keys []string, _ error) {
	for key := range maps.Keys(m.objects) {
		if key, ok := strings.CutPrefix(key, folder+"/"); ok && key > after {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys[:min(most, len(keys))], nil
}

func newBook() (Book, *memory) {
	m := &memory{objects: map[string][]byte{}}
	return Book{m, func(error) {}}, m
}

var ada = Access{Camera: "drone-1", Name: "ada"}

func grey(width int) []byte {
	var file bytes.Buffer
	jpeg.Encode(&file, image.NewGray(image.Rect(0, 0, width, 8)), nil)
	return file.Bytes()
}

// draft returns one of 23:59:47, with some members added or replaced.
func draft(members string) []byte {
	return []byte(`{"note": "A crack", "ring": {"x": 0.25, "y": 0.75}, "time": "2027-01-08T23:59:47Z"` + members + `}`)
}

// cutFrom cuts clips of the archive's own sample, which has drone-1 from 23:59:45 on.
func cutFrom(ctx context.Context, request archive.Request, use func(*archive.Clip) error) error {
	const store = archive.Dir("../../archive/testdata/v1")
	plan, err := archive.PlanClip(ctx, store, request)
	if err != nil {
		return err
	}
	return use(testkit.Must(plan.Cut(ctx, store)))
}

func reportOf(t *testing.T, b Book, by Access) (file []byte, index Report, page string) {
	var out bytes.Buffer
	if err := b.Write(t.Context(), &out, testkit.Must(b.Plan(t.Context(), by, Query{})), cutFrom); err != nil {
		t.Fatal(err)
	}
	files := testkit.Must(zip.NewReader(bytes.NewReader(out.Bytes()), int64(out.Len())))
	sums := string(testkit.Must(fs.ReadFile(files, "SHA256SUMS")))
	for _, f := range files.File[:len(files.File)-1] {
		if line := sumOf(testkit.Must(fs.ReadFile(files, f.Name))) + "  " + f.Name + "\n"; strings.Count(sums, line) != 1 {
			t.Errorf("the checksums should have %q once: %s", line, sums)
		}
	}
	json.Unmarshal(testkit.Must(fs.ReadFile(files, "findings.json")), &index)
	return out.Bytes(), index, string(testkit.Must(fs.ReadFile(files, "report.html")))
}

const sampleDraft = `{"note": "A <b>crack</b>, 上", "ring": {"x": 0.25, "y": 0.75}, "time": "2027-01-09T00:59:47.1234+01:00", "basis": "arrival", "dated_by": "camera",
	"filmed_by": "2027-01-08T23:59:47.2001Z", "of": "source", "position": {"values": {"lat": 55.50, "blade": "B", "ok": true}, "age_ms": 3000, "by_arrival": true}, "nonce": "n-1"}`

// The sample was written by the first release that had findings. Never write it again.
func TestTheFirstVersionsFindingsOpenAndOneThatIsSentAgainHasTheSameID(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/v1")); err != nil {
		t.Fatal(err)
	}
	b := Book{share.In(archive.Dir(dir)), func(err error) { t.Error(err) }}
	listed := testkit.Must(b.List(t.Context(), ada, Query{})).Findings
	if len(listed) != 1 {
		t.Fatalf("one finding is kept and one withdrawn, and the list has %+v", listed)
	}
	again := testkit.Must(b.Keep(t.Context(), ada, []byte(sampleDraft), testkit.Must(b.Picture(t.Context(), ada, listed[0].ID))))
	if again.ID != listed[0].ID {
		t.Errorf("%s would be doubled as %s", listed[0].ID, again.ID)
	}
	_, index, page := reportOf(t, b, ada)
	for _, want := range []string{
		"A &lt;b&gt;crack&lt;/b&gt;, 上", "left: 25.00%; top: 75.00%", "About 2027-01-08 23:59:47.123 UTC, which is an estimate", "no later than 2027-01-08 23:59:47.201", "55.50", "STALE", "<bdi>ada",
	} {
		if !strings.Contains(page, want) || len(index.Findings[0].Clips) == 0 {
			t.Errorf("the report lacks a clip, or %q: %s", want, page)
		}
	}
}

func TestABadFindingIsRefusedWithItsFaultAndLeavesNothing(t *testing.T) {
	b, m := newBook()
	refused := func(draft, picture []byte, want string) {
		if _, err := b.Keep(t.Context(), ada, draft, picture); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), want) || len(m.objects) > 0 {
			t.Errorf("%.200s gets %v, which should have %q", draft, err, want)
		}
	}
	for members, want := range map[string]string{
		`, "author": "the boss"`: "author", `, "estimated": false`: "estimated", `, "ring": null`: "needs a ring", `, "ring": {"x": 2, "y": 0}`: "from 0 to 1",
		`, "ring": {"x": 0.3}`: "both x and y", `} {"note": "b"`: "follows the JSON", `, "position": {"values": {"a": "` + "\xff" + `"}}`: "not UTF-8", `, "position": {"values": {"a": 1e999}}`: "position's values",
		`, "note": "a\nb"`: "U+000A", `, "note": "` + strings.Repeat("é", 501) + `"`: "501 characters", `, "time": "noon"`: "noon",
		`, "time": "9999-01-01T00:00:00Z"`: "camera's clock", `, "time": "0001-01-01T00:00:00Z"`: "needs a time", `, "filmed_by": "9999-01-01T00:00:00Z"`: "present",
		`, "basis": "x"`: "its basis", `, "dated_by": "x"`: "its dated_by", `, "of": "x"`: "its of", `, "take": "../x"`: "its take",
		`, "position": {}`: "needs values", `, "position": {"values": {"a": {}}}`: "no number", `, "position": {"values": {"a": null}}`: "no number",
		`, "position": {"values": {"a": 1}, "age_ms": -1}`: "below 0", `, "position": {"values": {"a": "` + strings.Repeat("a", 5000) + `"}}`: "may have 4096",
	} {
		refused(draft(members), grey(8), want)
	}
	for want, picture := range map[string][]byte{"must be a JPEG": []byte("<svg>"), "cut short": grey(800)[:400], "8193×8": grey(8193)} {
		refused(draft(""), picture, want)
	}
}

func TestNoFindingIsListedWithoutItsPictureAndNoLateWriteUndoesAWithdrawal(t *testing.T) {
	b, m := newBook()
	count := func() int { return len(testkit.Must(b.List(t.Context(), ada, Query{})).Findings) }
	for _, m.refuses = range []string{"pictures/", "findings/"} {
		if _, err := b.Keep(t.Context(), ada, draft(""), grey(8)); err != share.ErrStore || count() != 0 {
			t.Errorf("with no %s, keeping gets %v, and %d are listed", m.refuses, err, count())
		}
	}
	m.refuses = ""
	kept := testkit.Must(b.Keep(t.Context(), ada, draft(""), grey(8)))
	testkit.Must(b.Keep(t.Context(), ada, draft(""), grey(8)))
	testkit.Must(b.Keep(t.Context(), Access{Camera: "drone-1", Name: "bo"}, draft(""), grey(8)))
	if count() != 2 {
		t.Errorf("two authors have one each, and %d are listed", count())
	}
	if err := b.Withdraw(t.Context(), Access{Camera: "drone-1", Name: "an operator", Operates: true}, kept.ID); err != nil {
		t.Fatal(err)
	}
	_, again := b.Keep(t.Context(), ada, draft(""), grey(8))
	if _, fetched := b.Picture(t.Context(), ada, kept.ID); again != ErrWithdrawn || fetched != ErrNotFound || count() != 1 {
		t.Errorf("keeping it again gets %v, its picture %v, and %d are listed", again, fetched, count())
	}
}

func TestAListGoesOnFromItsLimitAcrossDaysAndWithdrawals(t *testing.T) {
	b, _ := newBook()
	var want, got []string
	for n := range 1300 {
		when := archive.Time{Time: time.Date(2027, 1, 1, 23, 50, n, 0, time.UTC)}
		kept := testkit.Must(b.Keep(t.Context(), ada, draft(fmt.Sprintf(`, "time": "%s"`, when)), grey(8)))
		if n%7 == 0 || n > 100 && n < 340 {
			b.Withdraw(t.Context(), ada, kept.ID)
		} else {
			want = append(want, kept.ID)
		}
	}
	for q := (Query{After: "0"}); q.After != ""; {
		l := testkit.Must(b.List(t.Context(), ada, q))
		for _, k := range l.Findings {
			got = append(got, k.ID)
		}
		q.After = l.Next
	}
	if _, err := b.Plan(t.Context(), ada, Query{}); !slices.Equal(got, want) || err != ErrTooMany {
		t.Errorf("%d of %d are listed, and a report of all gets %v", len(got), len(want), err)
	}
}

func TestASpanWithholdsAnEarlierPositionAndEarlierVideo(t *testing.T) {
	b, _ := newBook()
	kept := testkit.Must(b.Keep(t.Context(), ada, []byte(sampleDraft), grey(8)))
	guest := ada
	guest.Span.From, guest.Span.To = kept.Time.Add(-2*time.Second), kept.Time.Add(2*time.Second)
	_, index, page := reportOf(t, b, guest)
	clip := index.Findings[0].Clips[0]
	if strings.Contains(page, "55.5") || index.Limited == "" || clip.Start.Before(guest.Span.From) || clip.End.After(guest.Span.To) {
		t.Errorf("%s is given %+v", guest.Span, index)
	}
}

func TestAReportSaysWhatItLacksAndIsBrokenOffIfThatIsNotKnown(t *testing.T) {
	b, m := newBook()
	keep := func(members string, width int) Kept {
		return testkit.Must(b.Keep(t.Context(), ada, draft(members), grey(width)))
	}
	unrecorded, lost, changed, damaged := keep(`, "time": "2027-01-01T00:00:00Z"`, 8), keep(`, "note": "lost"`, 9), keep(`, "note": "changed"`, 10), keep(`, "note": "damaged"`, 8)
	delete(m.objects, picturesOf("drone-1")+"/"+lost.Picture.SHA256+".jpg")
	m.objects[picturesOf("drone-1")+"/"+changed.Picture.SHA256+".jpg"] = grey(11)
	key := keyOf("drone-1", damaged.ID, findingSuffix)
	m.objects[key] = bytes.Replace(m.objects[key], []byte("ada"), []byte("eve"), 1)

	file, index, page := reportOf(t, b, ada)
	if !slices.Equal(index.Unreadable, []string{damaged.ID}) || len(index.Findings) != 3 || strings.Count(page, "No picture") != 2 || strings.Count(page, "No clip") != 1 || !strings.Contains(page, damaged.ID) {
		t.Errorf("the report has %+v", index)
	}
	if again, _, _ := reportOf(t, b, ada); !bytes.Equal(file, again) {
		t.Error("a second report differs")
	}
	m.refuses = unrecorded.Picture.SHA256
	var out bytes.Buffer
	err := b.Write(t.Context(), &out, testkit.Must(b.Plan(t.Context(), ada, Query{})), cutFrom)
	if _, unopened := zip.NewReader(bytes.NewReader(out.Bytes()), int64(out.Len())); err == nil || unopened == nil {
		t.Errorf("a store that fails gives %v, and a file that opens with %v", err, unopened)
	}
}

func TestASecondWithdrawalChangesNothing(t *testing.T) {
	b, m := newBook()
	id := testkit.Must(b.Keep(t.Context(), ada, draft(""), grey(8))).ID
	testkit.Must(0, b.Withdraw(t.Context(), ada, id))
	before := maps.Clone(m.objects)
	testkit.Must(0, b.Withdraw(t.Context(), Access{Camera: ada.Camera, Name: "olga", Operates: true}, id))
	if !maps.EqualFunc(before, m.objects, bytes.Equal) {
		t.Errorf("the withdrawal is now %s", m.objects[keyOf(ada.Camera, id, withdrawalSuffix)])
	}
}

func TestAReportOfTheMostFindingsIsSentThoughAWithdrawnOneFollows(t *testing.T) {
	b, _ := newBook()
	var last Kept
	for i := range MostListed + 1 {
		last = testkit.Must(b.Keep(t.Context(), ada, draft(fmt.Sprintf(`, "time": "2027-01-08T10:00:00.%03dZ"`, i)), grey(8)))
	}
	if _, err := b.Plan(t.Context(), ada, Query{}); err != ErrTooMany {
		t.Errorf("with one more: %v", err)
	}
	testkit.Must(0, b.Withdraw(t.Context(), ada, last.ID))
	if r, err := b.Plan(t.Context(), ada, Query{}); err != nil || len(r.Findings) != MostListed {
		t.Errorf("once that is withdrawn: %v", err)
	}
}

func TestAFindingThatTheStoreCannotReadIsNamedAndCanBeWithdrawn(t *testing.T) {
	dir := t.TempDir()
	b := Book{share.In(archive.Dir(dir)), func(error) {}}
	bad := testkit.Must(b.Keep(t.Context(), ada, draft(""), grey(8)))
	testkit.Must(b.Keep(t.Context(), ada, draft(""), grey(16)))
	file := dir + "/" + archive.SharedFolder + "/" + keyOf(ada.Camera, bad.ID, findingSuffix)
	testkit.Must(0, errors.Join(os.Remove(file), os.Symlink(file, file))) // which even root cannot open
	if l, err := b.List(t.Context(), ada, Query{}); err != nil || len(l.Findings) != 1 || !slices.Equal(l.Unreadable, []string{bad.ID}) {
		t.Errorf("the list is %+v, %v", l, err)
	}
	testkit.Must(0, b.Withdraw(t.Context(), Access{Camera: ada.Camera, Name: "olga", Operates: true}, bad.ID))
	if l := testkit.Must(b.List(t.Context(), ada, Query{})); len(l.Unreadable) > 0 {
		t.Errorf("once it is withdrawn, the list is %+v", l)
	}
}
