package archive

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAStoresPassingErrorIsRetried(t *testing.T) {
	var requests atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if requests.Add(1)%2 == 1 {
			http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("ETag", `"0"`)
		w.Header().Set("Last-Modified", dusk.Format(http.TimeFormat))
		_, _ = io.WriteString(w, "<ListBucketResult></ListBucketResult>")
	}))
	defer server.Close()
	s := testkit.Must(OpenS3(server.URL + "/video?plain-http=true&region=r"))
	_, read := Read(t.Context(), s, name, Piece{Size: 5})
	_, sized := s.Size(t.Context(), name, Piece{})
	_, named := s.Cameras(t.Context())
	_, listed := List(t.Context(), s, name, dusk, dusk, dusk)
	if err := errors.Join(read, sized, named, listed, s.Put(t.Context(), name, Piece{}, []byte("video"))); err != nil {
		t.Error(err)
	}
}

// stalling sends its headers, and nothing more.
type stalling struct{}

func (stalling) RoundTrip(r *http.Request) (*http.Response, error) {
	body, sender := io.Pipe()
	context.AfterFunc(r.Context(), func() { sender.CloseWithError(context.Cause(r.Context())) })
	return &http.Response{Body: body}, nil
}

func TestAnAnswerThatStallsIsGivenUpAndAskedForOnceMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, err := retry(t.Context(), func() ([]byte, error) {
			return io.ReadAll(testkit.Must(watchedTransport{stalling{}}.RoundTrip(httptest.NewRequest(http.MethodGet, "/", nil))).Body)
		})
		if took := time.Since(began); !errors.Is(err, errStalled) || took.Truncate(time.Second) != 2*Patience {
			t.Errorf("it ends after %v with %v", took, err)
		}
	})
}
