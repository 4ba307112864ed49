package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

// stored is a store with three pieces in a row, of 10, 3 and 1 s, and a relay that reads it.
type stored struct {
	dir    archive.Dir
	pieces []string
	// asked is called before and after each answer.
	asked func(clip, answered bool)
	// paged has it look at only the first piece for one answer, as if that were 20,000 of two takes.
	paged bool
}

var storedFrom, storedSecond = time.Date(2027, 1, 8, 23, 59, 45, 0, time.UTC), time.Date(2027, 1, 8, 23, 59, 55, 0, time.UTC)

func newStored(t *testing.T) *stored {
	s := &stored{dir: archive.Dir(t.TempDir()), asked: func(bool, bool) {}}
	if err := os.CopyFS(string(s.dir), os.DirFS("../../internal/archive/testdata/v1")); err != nil {
		t.Fatal(err)
	}
	s.pieces = testkit.Must(filepath.Glob(s.dir.Path("drone-1", "*/*/*.mp4")))
	return s
}

func (s *stored) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	request, isClip := testkit.Must(archive.ParseRequest("drone-1", r.URL.Query())), strings.HasSuffix(r.URL.Path, "/clip")
	s.asked(isClip, false)
	tooLong := s.paged && request.From.Before(storedSecond) && !request.To.Before(storedSecond)
	var next archive.Time
	if tooLong {
		request.To, next.Time = storedSecond.Add(-time.Millisecond), storedSecond
	}
	switch {
	case !isClip:
		l := testkit.Must(archive.List(r.Context(), s.dir, request.Camera, request.From, request.To, time.Now()))
		l.Next = next
		json.NewEncoder(w).Encode(l)
	case tooLong && request.Take == "":
		w.WriteHeader(http.StatusConflict)
		json.NewEncoder(w).Encode(archive.Refusal{Why: "choose a take", Takes: []string{"fe9d6fea-1"}})
	default:
		clip := testkit.Must(testkit.Must(archive.PlanClip(r.Context(), s.dir, request)).Cut(r.Context(), s.dir))
		s.asked(isClip, true)
		clip.AddTo(w.Header())
		io.Copy(w, clip)
	}
}

// saveAll runs the command, and returns what it said.
func (s *stored) saveAll(t *testing.T) (string, error) {
	relay, out := httptest.NewServer(s), t.TempDir()
	defer relay.Close()
	said := testkit.Must(os.Create(filepath.Join(out, "said")))
	defer func(stderr *os.File) { os.Stderr = stderr; said.Close() }(os.Stderr)
	os.Stderr = said
	c := clipCommand{Shelf: shelf{Camera: "drone-1", Access: access{Relay: []string{relay.URL}}}, From: instant{storedFrom}, For: 13900 * time.Millisecond, Save: filepath.Join(out, "clip.mp4")}
	err := c.Run(t.Context())
	return string(testkit.Must(os.ReadFile(said.Name()))), err
}

func TestAClipTellsOfAPieceThatReachedTheStoreTooLateForIt(t *testing.T) {
	for late, length := range map[int]string{1: "3s", 2: "900ms"} {
		s := newStored(t)
		os.Rename(s.pieces[late], s.pieces[late]+".late")
		s.asked = func(_, answered bool) {
			if answered {
				os.Rename(s.pieces[late]+".late", s.pieces[late])
			}
		}
		if said, err := s.saveAll(t); err != nil || !strings.Contains(said, length+"  not known") {
			t.Errorf("without piece %d it gives %v, and says:\n%s", late, err, said)
		}
	}
}

func TestAClipFailsIfAListedPieceIsDeletedBeforeItIsCut(t *testing.T) {
	for gone := range 3 {
		s := newStored(t)
		s.asked = func(clip, _ bool) {
			if clip {
				os.Remove(s.pieces[gone])
			}
		}
		if said, err := s.saveAll(t); !strings.Contains(fmt.Sprint(err), "is in no file") {
			t.Errorf("without piece %d it gives %v, and says:\n%s", gone, err, said)
		}
	}
}

func TestAClipGoesOnPastTheTakesOfOnePage(t *testing.T) {
	s := newStored(t)
	s.paged = true
	if said, err := s.saveAll(t); err != nil || !strings.Contains(said, "clip-2.mp4 is from 2027-01-08T23:59:55.000Z to 2027-01-08T23:59:59.000Z") {
		t.Errorf("it gives %v, and says:\n%s", err, said)
	}
}
