package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func storeAt(t *testing.T, answer http.HandlerFunc) *S3 {
	server := httptest.NewServer(answer)
	t.Cleanup(server.Close)
	s := &S3{keys: credentials.NewStaticV4("id", "secret", ""), host: server.Listener.Addr().String(), region: "here", bucket: "video"}
	testkit.Must(0, s.connect(nil))
	return s
}

func firstError(t *testing.T, s *S3) error {
	for _, err := range s.Pieces(t.Context(), "drone-1", time.Time{}) {
		return err
	}
	return nil
}

func TestAProxysPageIsNotTakenForTheStore(t *testing.T) {
	t.Parallel()
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, status := range []int{http.StatusOK, http.StatusNotFound} {
		s := storeAt(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("ETag", `"65a1b2c3-71"`)
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.WriteHeader(status)
			io.WriteString(w, "<html><body>We will be back soon</body></html>")
		})
		for what, ask := range map[string]func() error{
			"pieces":     func() error { return firstError(t, s) },
			"cameras":    func() error { _, err := s.Cameras(t.Context()); return err },
			"a listing":  func() error { _, err := s.Shared().List(t.Context(), "links", "", 10); return err },
			"an object":  func() error { _, err := s.Shared().Get(t.Context(), "a.json", 10); return err },
			"a revoking": func() error { return s.Shared().PutOnce(t.Context(), "a.json", []byte("{}")) },
		} {
			asking.Go(func() {
				if err := ask(); err == nil || errors.Is(err, fs.ErrNotExist) {
					t.Errorf("%s, from a page with the status %d: %v", what, status, err)
				}
			})
		}
		asking.Go(func() {
			if s.Put(t.Context(), "drone-1", Piece{}, []byte("video")) == nil {
				t.Errorf("a page with the status %d confirms a piece", status)
			}
		})
	}
}

// listing answers with some keys in their order, and heeds no start-after.
func listing(keys []string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		from, _ := strconv.Atoi(r.FormValue("continuation-token"))
		to := min(len(keys), from+testkit.Must(strconv.Atoi(r.FormValue("max-keys"))))
		fmt.Fprintf(w, "<ListBucketResult><IsTruncated>%v</IsTruncated><NextContinuationToken>%d</NextContinuationToken>", to < len(keys), to)
		for _, key := range keys[from:to] {
			fmt.Fprintf(w, "<Contents><Key>%s%s</Key></Contents>", r.FormValue("prefix"), key)
		}
		io.WriteString(w, "</ListBucketResult>")
	}
}

func TestAListingCountsOnlyIfItIsInOrder(t *testing.T) {
	t.Parallel()
	keys := strings.Split("abcdefghijklmnopqrstuvwxyz", "")
	if got, err := storeAt(t, listing(keys)).Shared().List(t.Context(), "links", "b", 2); err != nil || !slices.Equal(got, keys[2:4]) {
		t.Errorf("a store that keeps the order lists %q, %v", got, err)
	}
	s := storeAt(t, listing(append(keys[1:], "a")))
	if got, err := s.Shared().List(t.Context(), "links", "", 2); !errors.Is(err, ErrUnsorted) {
		t.Errorf("one that does not lists %q, %v", got, err)
	}
	if err := firstError(t, s); !errors.Is(err, ErrUnsorted) {
		t.Errorf("its pieces: %v", err)
	}
}

func TestAnErrorWithTheStatus200IsAskedAgain(t *testing.T) {
	t.Parallel()
	var asked atomic.Bool
	s := storeAt(t, func(w http.ResponseWriter, r *http.Request) {
		if asked.Swap(true) {
			listing([]string{"a"})(w, r)
		} else {
			io.WriteString(w, `<?xml version="1.0" encoding="UTF-8"?><Error><Code>InternalError</Code></Error>`)
		}
	})
	if got, err := s.Shared().List(t.Context(), "links", "", 2); err != nil || len(got) != 1 {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAStoreThatReplacesNothingHasWhatIsSentAgain(t *testing.T) {
	t.Parallel()
	s := storeAt(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			return
		}
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		io.WriteString(w, "a frame")
	})
	for data, has := range map[string]bool{"a frame": true, "a": false, "another": false} {
		if err := s.Shared().Put(t.Context(), "a.jpg", []byte(data)); err == nil != has {
			t.Errorf("%q: %v", data, err)
		}
	}
}

func TestACallerThatCountsFailuresIsShownEach(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	s := storeAt(t, func(w http.ResponseWriter, _ *http.Request) {
		asked.Add(1)
		http.Error(w, "<Error><Code>InternalError</Code></Error>", http.StatusInternalServerError)
	})
	if _, err := s.Shared().Get(WithoutRetries(t.Context()), "a.json", 9); err == nil || asked.Load() != 1 {
		t.Errorf("after %d requests: %v", asked.Load(), err)
	}
}

func TestAStoreThatListsByTheTimeOfWritingIsFoundOut(t *testing.T) {
	for _, later := range []int{2 * shortestPage, longestPage} {
		t.Run(fmt.Sprint(later), func(t *testing.T) {
			var keys []string
			for i := range later + 1 {
				keys = append(keys, dusk.Add(time.Duration(i)*time.Minute).UTC().Format("2006-01-02/15/20060102T150405.000Z")+"_10000ms_h264-32x32-original-key_arrival-200_fe9d6fea-1-1_none-0.mp4")
			}
			if err := firstError(t, storeAt(t, listing(append(keys[1:], keys[0])))); !errors.Is(err, ErrUnsorted) {
				t.Errorf("a late upload is passed over: %v", err)
			}
			var late atomic.Bool
			s := storeAt(t, func(w http.ResponseWriter, r *http.Request) {
				if late.Load() {
					listing(append(keys[1:], keys[0]))(w, r)
				} else {
					listing(keys[1:])(w, r)
				}
			})
			testkit.Must(0, firstError(t, s))
			late.Store(true)
			if err := firstError(t, s); !errors.Is(err, ErrUnsorted) {
				t.Errorf("just after a listing that was in order, a late upload is passed over: %v", err)
			}
		})
	}
}
