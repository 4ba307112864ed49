package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

// sample has B-frames, a loss, a restart at another size, and a piece that a crash left open. It must never be made anew.
const sample, name = Dir("testdata/v1"), "drone-1"

var dusk = time.Date(2027, 1, 8, 23, 59, 45, 0, time.UTC)

func init() { s3test.UseKeys() }

func TestTheFirstLayoutIsStillRead(t *testing.T) {
	got := testkit.Must(json.MarshalIndent(testkit.Must(List(t.Context(), sample, name, time.Time{}, time.Time{}, dusk.Add(time.Minute))), "", " "))
	if want := bytes.TrimSpace(testkit.Must(os.ReadFile("testdata/v1.json"))); !bytes.Equal(got, want) {
		t.Errorf("it lists %s", got)
	}
	// A checksum that was given in evidence must come out the same again.
	for from, want := range map[time.Duration]string{
		1500 * time.Millisecond: "174de363806b592fa2ce4e32dd5752eefaf456ed47cc0f19b9a1828ec135ddd3",
		20 * time.Second:        "4ffe37b1ee8fe9d63009ce6ef49048517f391c41c182f84be042036b3d2fd823",
	} {
		plan := testkit.Must(PlanClip(t.Context(), sample, Request{Camera: name, From: dusk.Add(from), To: dusk.Add(time.Minute), Part: true}))
		if clip := testkit.Must(plan.Cut(t.Context(), sample)); clip.SHA256 != want {
			t.Errorf("the clip from %v is %+v", from, clip.Label)
		}
	}
}

func FuzzAnyChangeToAPieceIsFound(f *testing.F) {
	p, data, _ := sample.unfinished(name, OpenKey)
	for at := range 40 {
		f.Add(uint(at*len(data)/40), []byte{1})
	}
	f.Fuzz(func(t *testing.T, at uint, change []byte) {
		changed := bytes.Clone(data)
		copy(changed[at%uint(len(data)):], change)
		if _, _, err := decode(p, changed); (err == nil) != bytes.Equal(changed, data) {
			t.Errorf("it is read with %v", err)
		}
		ParseKey(string(change))
	})
}

// endless lists a piece of so many bytes for every ten seconds from dusk on.
type endless int64

func (e endless) Pieces(_ context.Context, _ string, from time.Time) iter.Seq2[Piece, error] {
	const length = 10 * time.Second
	return func(yield func(Piece, error) bool) {
		for n := max(0, (from.Sub(dusk)+length-1)/length); yield(Piece{Start: dusk.Add(n * length), Length: length, Number: int(n), Cause: None, Size: int64(e)}, nil); {
			n++
		}
	}
}

func (endless) Cameras(context.Context) ([]string, error) { return nil, nil }

func (endless) Open(context.Context, string, Piece) (io.ReadCloser, error) { return nil, io.EOF }

func TestALongRecordingComesInPagesAndParts(t *testing.T) {
	year := dusk.AddDate(1, 0, 0)
	l := testkit.Must(List(t.Context(), endless(1), name, dusk, year, year))
	if l.Next != l.To || l.Next.Sub(dusk) < 55*time.Hour || len(l.Spans) != 1 || len(l.Holes)+len(l.Unknown) > 0 {
		t.Errorf("it lists %+v", l)
	}
	for size, want := range map[endless]time.Duration{1: time.Hour + 10*time.Second, 16 << 20: 160 * time.Second} {
		if plan := testkit.Must(PlanClip(t.Context(), size, Request{From: dusk, To: year, Part: true})); plan.next.Sub(dusk) != want {
			t.Errorf("with pieces of %d bytes, the second part begins at %v", size, plan.next)
		}
	}
}

func TestABadStoreIsToldWhatToDoWithoutItsSecrets(t *testing.T) {
	for place, want := range map[string]string{
		"http://127.0.0.1:1/video":              "plain-http=true",
		"https://me:hunter2@127.0.0.1:1/video":  "AWS_ACCESS_KEY_ID",
		"https://me:hunter2/@127.0.0.1:1/video": "such as",
		"https://127.0.0.1:1/video?key=hunter2": "no options",
		"https://127.0.0.1:1":                   "bucket",
		"s3://video":                            "such as",
		"me:hunter2@127.0.0.1/video":            "neither a directory",
	} {
		if _, err := OpenStore(place); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s gets %v", place, err)
		}
	}
}

func TestNothingIsSentToAStoreThatHasNotProvedItself(t *testing.T) {
	stranger := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("a stranger is sent %v", r.Header) })
	secure, plain := httptest.NewTLSServer(stranger), httptest.NewServer(stranger)
	redirect := httptest.NewServer(http.RedirectHandler(plain.URL, http.StatusTemporaryRedirect))
	for _, server := range []*httptest.Server{secure, plain, redirect} {
		defer server.Close()
	}
	for _, url := range []string{secure.URL, redirect.URL} {
		if testkit.Must(OpenS3(url+"/video?plain-http=true&region=r")).Put(t.Context(), name, Piece{}, []byte("video")) == nil {
			t.Errorf("%s is taken to have a piece", url)
		}
	}
}

func TestAServerThatIsNoStoreNeitherConfirmsNorDeniesAnything(t *testing.T) {
	for _, page := range []string{"", "<html><body>Welcome to our Wi-Fi</body></html>"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, page) }))
		defer server.Close()
		s := testkit.Must(OpenS3(server.URL + "/video?plain-http=true&region=r"))
		if _, err := s.Size(t.Context(), name, Piece{}); err == nil || s.Put(t.Context(), name, Piece{}, []byte("video")) == nil {
			t.Errorf("%q confirms a piece", page)
		}
		if l, err := List(t.Context(), s, name, dusk, dusk.Add(time.Hour), dusk); err == nil && len(l.Unknown) != 1 {
			t.Errorf("%q lists %+v", page, l)
		}
	}
}
