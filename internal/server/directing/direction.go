// Package directing carries an expert's pointer and messages to a pilot's phone, and brings back whether they were shown.
//
// A phone keeps a WebSocket to two relays, and tells each what it has and has shown. So relays keep nothing that
// could be lost, and a direction can be sent again anywhere: the phone knows it by its ID. The relay that an expert
// calls asks every other whether it has a phone for the camera, and hands the direction to those that do.
// None of this touches a relay's loops, or depends on how the camera is published.
package directing

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/oneline"
	"github.com/steadycast/steadycast/internal/base/strictjson"
	"github.com/steadycast/steadycast/internal/server/jpegfile"
)

const (
	// MostBytes bounds a request's body.
	MostBytes   = 128 << 10
	longestText = 200  // characters
	longestSide = 1920 // pixels
)

// ErrInvalid is wrapped by the refusal of bad input.
var ErrInvalid = errors.New("that is no direction")

var idPattern = regexp.MustCompile(`^[\w-]{8,40}$`)

// Draft is what an expert sends: a text, a pointer, or both.
type Draft struct {
	// ID is chosen at random by the sender, so that a phone shows once what is sent twice.
	ID string `json:"id,omitempty"`
	// Sent is when it was first sent, by a relay's clock. The phone shows its age, and orders by it.
	Sent    time.Time `json:"sent,omitzero"`
	Text    string    `json:"text,omitempty"`
	Pointer *Pointer  `json:"pointer,omitempty"`
}

// Pointer is a point of a frame, from 0 to 1 across and down.
type Pointer struct {
	JPEG []byte   `json:"jpeg"`
	X    *float64 `json:"x"`
	Y    *float64 `json:"y"`
	// AgeMs is how old the frame was at Sent, at least.
	AgeMs uint32 `json:"age_ms,omitempty"`
}

// Direction is a Draft that a relay has taken.
type Direction struct {
	Draft
	Camera string `json:"camera"`
	From   string `json:"from"` // the name in the expert's token
}

// ReadDraft fills in the ID and the time, if they are left out.
func ReadDraft(body io.Reader, now time.Time) (d Draft, _ error) {
	if err := strictjson.Read(body, &d); err != nil {
		return d, fmt.Errorf(`%w: send JSON of up to %d KB, such as {"text": "Two metres left"}: %.200v`, ErrInvalid, MostBytes>>10, err.Error())
	}
	d.ID, d.Text = cmp.Or(d.ID, rand.Text()), strings.TrimSpace(d.Text)
	if d.Sent.IsZero() || d.Sent.After(now) { // or it would stay above all later ones
		d.Sent = now
	}
	d.Sent = d.Sent.UTC().Truncate(time.Millisecond)
	if err := d.validate(); err != nil {
		return d, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return d, nil
}

func (d Draft) validate() error {
	switch err := oneline.Check(d.Text, longestText); {
	case err != nil:
		return fmt.Errorf("its text %w", err)
	case !idPattern.MatchString(d.ID):
		return errors.New("its id must have 8 to 40 letters, digits, - and _")
	case d.Sent.Unix() < 0:
		return errors.New("it cannot have been sent before 1970")
	case d.Pointer != nil:
		return d.Pointer.validate()
	case oneline.IsBlank(d.Text):
		return errors.New("it needs a text, a pointer, or both")
	}
	return nil
}

func (p Pointer) validate() error {
	if _, _, err := jpegfile.Measure(p.JPEG, longestSide); err != nil {
		return fmt.Errorf("its pointer's picture %w", err)
	}
	if p.X == nil || p.Y == nil || min(*p.X, *p.Y) < 0 || max(*p.X, *p.Y) > 1 {
		return errors.New("its pointer needs x and y, which go from 0 to 1, across and down")
	}
	return nil
}
