package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/steadycast/steadycast/internal/server/findings"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// A finding comes in one of two ways. A form is for programs. On a WebSocket each part is acknowledged,
// so that a page can keep its picture from queueing in front of the live video's reports.

const (
	// longestUpload lets a large picture come by a thin link.
	longestUpload = 5 * time.Minute
	mostPartBytes = 64 << 10
	// A picture's parts must have so many bytes on average, since each costs an answer.
	leastPartBytes = 512
)

var errTooLarge = fmt.Errorf("a finding may have %d KB, and its picture %d MB", findings.MostDraftBytes>>10, findings.MostPictureBytes>>20)

func readAtMost(r io.Reader, most int) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(r, int64(most)+1))
	if len(data) > most {
		return nil, errTooLarge
	}
	return data, err
}

func readFindingForm(r *http.Request) (draft, picture []byte, _ error) {
	form, err := r.MultipartReader()
	for parts := 0; err == nil && parts < 2; parts++ {
		part, failed := form.NextPart()
		switch {
		case failed != nil:
			err = failed
		case part.FormName() == "finding":
			draft, err = readAtMost(part, findings.MostDraftBytes)
		case part.FormName() == "picture":
			picture, err = readAtMost(part, findings.MostPictureBytes)
		default:
			err = fmt.Errorf("it has the part %.40q", part.FormName())
		}
	}
	if err != nil && !errors.Is(err, errTooLarge) {
		err = fmt.Errorf("%w: send a multipart form with the two parts finding and picture: %w", findings.ErrInvalid, err)
	}
	return draft, picture, err
}

func (fr *findingRoutes) keepFromForm(w http.ResponseWriter, r *http.Request, by inspector) error {
	control, end := http.NewResponseController(w), time.Now().Add(longestUpload)
	control.SetReadDeadline(end)
	control.SetWriteDeadline(end.Add(answerLimit))
	r.Body = http.MaxBytesReader(w, r.Body, 2*findings.MostPictureBytes)
	draft, picture, err := readFindingForm(r)
	if err != nil {
		return err
	}
	kept, err := fr.keep(r.Context(), by, draft, picture)
	if err == nil {
		reply(w, http.StatusCreated, kept)
	}
	return err
}

// keepFromSocket refuses in a greeting, since a page cannot read why an upgrade failed.
func (fr *findingRoutes) keepFromSocket(w http.ResponseWriter, r *http.Request) *problem {
	if !strings.EqualFold(r.Header.Get("Upgrade"), "websocket") {
		return notUpgraded
	}
	by, release, no := fr.admit(r, keeping)
	greeting := whip.Greeting{Status: http.StatusContinue}
	if no != nil {
		fr.refusals.note(r, no)
		greeting = whip.Greeting{Status: no.status, Problem: &no.Problem}
	} else {
		defer release()
	}
	socket, err := greet(w, r, greeting)
	if err != nil {
		return nil
	}
	defer socket.Messages.Close(websocket.StatusNormalClosure, "") // which waits for the last message to be taken
	if no == nil {
		fr.serveUpload(socket.Messages, by)
	}
	return nil
}

func (fr *findingRoutes) serveUpload(socket *websocket.Conn, by inspector) {
	ctx, cancel := context.WithTimeout(fr.life, longestUpload)
	defer cancel()
	var kept findings.Kept
	draft, picture, err := readFindingSocket(ctx, socket)
	if err == nil {
		kept, err = fr.keep(ctx, by, draft, picture)
	}
	answer := map[string]any{"status": http.StatusCreated, "finding": kept}
	if no := explainFindings(err); no != nil {
		answer = map[string]any{"status": no.status, "error": no.Error}
	}
	wsjson.Write(ctx, socket, answer) // whoever misses it sends the finding again
}

// readFindingSocket takes the finding, the parts of its picture, and an empty message.
func readFindingSocket(ctx context.Context, socket *websocket.Conn) (draft, picture []byte, err error) {
	socket.SetReadLimit(mostPartBytes)
	next := func() ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, requestLimit)
		defer cancel()
		_, data, err := socket.Read(ctx)
		return data, cmp.Or(err, wsjson.Write(ctx, socket, map[string]int{"got": len(data)}))
	}
	if draft, err = next(); len(draft) > findings.MostDraftBytes {
		return nil, nil, errTooLarge
	}
	for parts := 0; err == nil; parts++ {
		var part []byte
		switch part, err = next(); {
		case len(part) == 0:
			return draft, picture, err
		case len(picture)+len(part) > findings.MostPictureBytes:
			err = errTooLarge
		case len(picture) < parts*leastPartBytes:
			err = fmt.Errorf("%w: send its picture in parts of %d bytes to %d KB", findings.ErrInvalid, leastPartBytes, mostPartBytes>>10)
		}
		picture = append(picture, part...)
	}
	return nil, nil, err
}
