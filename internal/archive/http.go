package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Path is where a relay lists a camera's recording, whose name follows. docs/reference/recording-api.md describes the API.
const Path = "/api/recordings/"

// LabelHeaders are those that a Label is sent in.
const LabelHeaders = "Steadycast-Start, Steadycast-End, Steadycast-Frame, Steadycast-Next, Steadycast-Basis, Steadycast-Holes, Steadycast-Sha256, " +
	"Steadycast-Estimated, Steadycast-Filmed-By, Steadycast-Frame-Filmed-By, Steadycast-Late-Ms"

func (l *Label) times() map[string]*Time {
	return map[string]*Time{
		"Steadycast-Start": &l.Start, "Steadycast-End": &l.End, "Steadycast-Frame": &l.Frame, "Steadycast-Next": &l.Next,
		"Steadycast-Filmed-By": &l.FilmedBy, "Steadycast-Frame-Filmed-By": &l.FrameFilmedBy,
	}
}

// AddTo writes the label in an answer's headers.
func (l Label) AddTo(h http.Header) {
	for name, t := range l.times() {
		if !t.IsZero() {
			h.Set(name, t.String())
		}
	}
	h.Set("Steadycast-Basis", l.Basis)
	h.Set("Steadycast-Estimated", strconv.FormatBool(Estimated(l.Basis)))
	h.Set("Steadycast-Late-Ms", strconv.FormatInt(l.Late.Milliseconds(), 10))
	h.Set("Steadycast-Holes", strconv.Itoa(l.Holes))
	h.Set("Steadycast-Sha256", l.SHA256)
}

func labelIn(h http.Header) (l Label) {
	for name, t := range l.times() {
		t.Time, _ = ParseTime(h.Get(name))
	}
	l.Holes, _ = strconv.Atoi(h.Get("Steadycast-Holes"))
	l.Late, _ = time.ParseDuration(h.Get("Steadycast-Late-Ms") + "ms")
	l.Basis, l.SHA256 = h.Get("Steadycast-Basis"), h.Get("Steadycast-Sha256")
	return l
}

// ParseRequest reads a URL's query.
func ParseRequest(camera string, query url.Values) (Request, error) {
	from, fromErr := ParseTime(query.Get("from"))
	to, toErr := ParseTime(query.Get("to"))
	err := cmp.Or(fromErr, toErr)
	if err == nil && !to.IsZero() && to.Before(from) {
		err = errors.New("the time to go to is before the one to go from")
	}
	return Request{Camera: camera, From: from, To: to, Take: query.Get("take"), Part: query.Get("part") == "1"}, err
}

func (r Request) query() string {
	query := url.Values{}
	for name, t := range map[string]time.Time{"from": r.From, "to": r.To} {
		if !t.IsZero() {
			query.Set(name, Time{t}.String())
		}
	}
	if r.Take != "" {
		query.Set("take", r.Take)
	}
	if r.Part {
		query.Set("part", "1")
	}
	return "?" + query.Encode()
}

// Relay asks one for recordings.
type Relay struct {
	URL, Token string
	// HTTP must give the token only to a connection that has proved itself. No redirect is followed.
	HTTP http.RoundTripper
}

// List is the function of that name, at the relay.
func (r Relay) List(ctx context.Context, request Request) (l Listing, err error) {
	response, err := r.get(ctx, url.PathEscape(request.Camera)+request.query())
	if err != nil {
		return l, err
	}
	defer response.Body.Close()
	if err = json.NewDecoder(response.Body).Decode(&l); err == nil && l.Camera != request.Camera {
		err = fmt.Errorf("what answered at %s was no relay", r.URL)
	}
	for i, s := range l.Spans { // not every relay says so
		l.Spans[i].Estimated = Estimated(s.Basis)
	}
	return l, err
}

// Clip returns a clip's bytes, which the caller must check against its label.
func (r Relay) Clip(ctx context.Context, request Request) (Label, io.ReadCloser, error) {
	response, err := r.get(ctx, url.PathEscape(request.Camera)+"/clip"+request.query())
	if err != nil {
		return Label{}, nil, err
	}
	return labelIn(response.Header), response.Body, nil
}

// MostPreparing is how long a relay takes at most to begin an answer.
const MostPreparing = 2 * time.Minute

func (r Relay) get(ctx context.Context, path string) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	end := func() { cancel(fmt.Errorf("%s has stopped answering", r.URL)) }
	defer time.AfterFunc(MostPreparing+Patience, end).Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.URL+Path+path, nil)
	if err != nil {
		return nil, err
	}
	if r.Token != "" {
		request.Header.Set("Authorization", "Bearer "+r.Token)
	}
	response, err := r.HTTP.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("what is recorded is not known, since the relay cannot be asked: %w", err)
	}
	if response.Body = (watchedBody{response.Body, 2 * Patience, end}); response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	no := &Refusal{Status: response.StatusCode}
	if json.NewDecoder(io.LimitReader(response.Body, 1<<20)).Decode(no) != nil || no.Why == "" {
		hint := "it may be of an older version"
		if response.StatusCode >= http.StatusInternalServerError {
			hint = "that is a proxy's answer, so the relay behind it may be down"
		}
		return nil, fmt.Errorf("what is recorded is not known, since %s answers %q; %s", r.URL, response.Status, hint)
	}
	return nil, no
}
