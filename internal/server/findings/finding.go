// Package findings keeps the frames that inspectors have marked, and makes reports of them.
//
// They are objects in the store's archive.SharedFolder, which every relay reads, so relays need not agree among themselves:
//
//	findings/v1/CAMERA/DAY/ID.json            a Finding
//	findings/v1/CAMERA/DAY/ID.withdrawn.json  if it has been withdrawn
//	pictures/v1/CAMERA/SHA256.jpg             its frame, which is written first
//
// An ID is the frame's time and the hash of the Finding's bytes. So a finding that is sent twice is stored once, no
// write can replace one with another, and damage shows. docs/reference/collaboration-api.md describes the format.
package findings

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/oneline"
	"github.com/steadycast/steadycast/internal/base/strictjson"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/values"
	"github.com/steadycast/steadycast/internal/server/jpegfile"
)

const (
	version = 1
	// MostDraftBytes and MostPictureBytes bound the two parts of a request.
	MostDraftBytes, MostPictureBytes = 8 << 10, 8 << 20

	longestNote = 500  // characters
	longestSide = 8192 // pixels
	// mostAhead is how far a camera's clock may be ahead of a relay's.
	mostAhead = 5 * time.Minute
)

// Why a request is refused. Each is wrapped by an error that says more.
var (
	ErrInvalid   = errors.New("that finding cannot be kept")
	ErrForbidden = errors.New("that is not allowed")
	ErrNotFound  = errors.New("there is no such finding")
	ErrWithdrawn = errors.New("just that finding was kept before, and has been withdrawn; give it another nonce to keep it anew")
)

// Draft is what an author says of a frame. A relay decodes nothing, and so checks only its form.
type Draft struct {
	Note string `json:"note"`
	Ring *Point `json:"ring"`
	// Time is that of the frame's Basis, by the clock of whatever it is DatedBy.
	Time     archive.Time `json:"time"`
	Basis    string       `json:"basis"`
	DatedBy  string       `json:"dated_by"`
	FilmedBy archive.Time `json:"filmed_by,omitzero"`
	Take     string       `json:"take,omitempty"` // of the recording that it was marked in
	// Of says what the picture was made of.
	Of       string    `json:"of"`
	Position *Position `json:"position,omitempty"`
	// Nonce sets it apart from an earlier one that is the same in all else.
	Nonce string `json:"nonce,omitempty"`
}

var (
	bases   = []string{"capture", "arrival", "recorded"}
	daters  = []string{"camera", "recording", "viewer"}
	sources = []string{"source", "layer", "recording", "screen"}
	word    = regexp.MustCompile(`^[\w-]{0,40}$`)
)

// Point is a place in a picture, from 0 to 1 across and down.
type Point struct {
	X float64 `json:"x"`
	Y float64 `json:"y"`
}

// UnmarshalJSON implements json.Unmarshaler. It needs both members, or the ring would be where nobody put it.
func (p *Point) UnmarshalJSON(text []byte) error {
	var given struct{ X, Y *float64 }
	if err := strictjson.Read(bytes.NewReader(text), &given); err != nil {
		return err
	}
	if given.X == nil || given.Y == nil {
		return errors.New("a ring needs both x and y")
	}
	*p = Point{*given.X, *given.Y}
	return nil
}

// Position is the frame's telemetry.
type Position struct {
	Values    map[string]json.RawMessage `json:"values"`
	AgeMs     int32                      `json:"age_ms"` // how long before the frame they were measured
	ByArrival bool                       `json:"by_arrival,omitempty"`
}

func (p Position) age() time.Duration { return time.Duration(p.AgeMs) * time.Millisecond }

// Finding is what is stored. Its ID depends on its bytes, so the order and form of its members must not change within a version.
type Finding struct {
	Version int    `json:"version"`
	Camera  string `json:"camera"`
	Author  string `json:"author"`
	Draft
	// Estimated says that Time is not proved to be the frame's capture.
	Estimated bool    `json:"estimated"`
	Picture   Picture `json:"picture"`
}

// Picture describes a JPEG file, which has no ring drawn on it.
type Picture struct {
	SHA256 string `json:"sha256"`
	Bytes  int    `json:"bytes"`
	Width  int    `json:"width"`
	Height int    `json:"height"`
}

// Kept is a Finding that the store has.
type Kept struct {
	ID string `json:"id"`
	Finding
}

func sumOf(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

// compose returns the Finding that a request makes.
func compose(camera, author string, draft, picture []byte, now time.Time) (Finding, error) {
	var d Draft
	if err := strictjson.Read(bytes.NewReader(draft), &d); err != nil {
		return Finding{}, fmt.Errorf(`%w: describe it in JSON such as {"note": "A crack", "ring": {"x": 0.5, "y": 0.5}, "time": "2027-01-08T10:40:12.4Z"}: %.200s`, ErrInvalid, err.Error())
	}
	d.Note, d.Basis, d.DatedBy, d.Of = strings.TrimSpace(d.Note), cmp.Or(d.Basis, "arrival"), cmp.Or(d.DatedBy, "viewer"), cmp.Or(d.Of, "screen")
	d.Time.Time = d.Time.UTC().Truncate(time.Millisecond)
	if !d.FilmedBy.IsZero() {
		d.FilmedBy.Time = d.FilmedBy.UTC().Add(time.Millisecond - 1).Truncate(time.Millisecond)
	}
	described, err := describe(picture)
	if err := cmp.Or(d.validate(now), err); err != nil {
		return Finding{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return Finding{version, camera, author, d, archive.Estimated(d.Basis) || d.DatedBy == "viewer", described}, nil
}

func (d Draft) validate(now time.Time) error {
	isPast := func(t archive.Time) bool { return t.Unix() > 0 && !t.After(now.Add(mostAhead)) }
	switch err := oneline.Check(d.Note, longestNote); {
	case err != nil:
		return fmt.Errorf("its note %w", err)
	case d.Ring == nil || min(d.Ring.X, d.Ring.Y) < 0 || max(d.Ring.X, d.Ring.Y) > 1:
		return errors.New("it needs a ring, whose x and y go from 0 to 1, across and down")
	case !isPast(d.Time) || !d.FilmedBy.IsZero() && !isPast(d.FilmedBy):
		return fmt.Errorf("it needs a time, and its times must lie between 1970 and the present, which is %s here; check the camera's clock", archive.Time{Time: now})
	case !slices.Contains(bases, d.Basis):
		return fmt.Errorf("its basis must be one of %q", bases)
	case !slices.Contains(daters, d.DatedBy):
		return fmt.Errorf("its dated_by must be one of %q", daters)
	case !slices.Contains(sources, d.Of):
		return fmt.Errorf("its of must be one of %q", sources)
	case !word.MatchString(d.Take) || !word.MatchString(d.Nonce):
		return errors.New("its take and its nonce may each have 40 letters, digits, - and _")
	case d.Position != nil:
		return d.Position.validate()
	}
	return nil
}

// validate takes whatever a camera's telemetry may have, so that none makes a frame impossible to keep.
func (p Position) validate() error {
	const most = 4 * media.MaxTelemetry // a page may write a camera's numbers at greater length
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	encoder.Encode(p.Values) // they have just been read
	switch _, err := values.Compact(text.Bytes(), most); {
	case len(p.Values) == 0:
		return errors.New("its position needs values")
	case err != nil:
		return fmt.Errorf("its position's values: %.300s", err.Error())
	case p.AgeMs < 0:
		return errors.New("its position's age_ms cannot be below 0")
	}
	return nil
}

func describe(picture []byte) (Picture, error) {
	width, height, err := jpegfile.Measure(picture, longestSide)
	if err != nil {
		return Picture{}, fmt.Errorf("its picture %w", err)
	}
	return Picture{sumOf(picture), len(picture), width, height}, nil
}
