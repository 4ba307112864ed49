package archiver

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestPiecesInAnArchiveClassAreListedAndKeptAndTheirClipSaysWhatToDo(t *testing.T) {
	t.Parallel()
	r, store := newRig(t), s3test.Start(t)
	pieces, _ := r.flight()
	glacier := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, ".mp4") {
			http.Error(w, "<Error><Code>InvalidObjectState</Code></Error>", http.StatusForbidden)
		} else {
			httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: store.Address}).ServeHTTP(w, request)
		}
	}))
	defer glacier.Close()
	r.Store = testkit.Must(archive.OpenS3(strings.Replace(store.URL, "http://"+store.Address, glacier.URL, 1)))
	for range 2 {
		testkit.Must(Upload(t.Context(), r.Config))
	}
	if _, _, err := cut(t, r.Store, between(0, second)); told(t, r.Store, 0, 30*second) != "h264 0-30" || err == nil || !strings.Contains(err.Error(), "restore it there") {
		t.Errorf("a clip gets %v", err)
	}
	if u := (&uploader{disk: r.disk, store: r.Store}); u.release(t.Context(), pieces[0]) == nil {
		t.Error("a piece that cannot be read back is released")
	}
	r.wantListed(30*second, "h264 0-30")
}
