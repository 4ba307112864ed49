package archive

import (
	"context"
	"io"
	"strings"
	"testing"
)

type panicking struct{ Store }

func (panicking) Open(context.Context, string, Piece) (io.ReadCloser, error) { panic("a bug") }

func TestAPanicInReadingAPieceFailsOnlyItsClip(t *testing.T) {
	if _, _, err := (&Plan{pieces: []Piece{{Size: 1}}}).read(t.Context(), panicking{}); err == nil || !strings.Contains(err.Error(), "a bug") {
		t.Errorf("got %v", err)
	}
}
