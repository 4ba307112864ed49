package source

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAPlaylistWhoseSegmentsAreAllRefusedIsALossWithItsTrueCause(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/live.m3u8" {
			io.WriteString(w, "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXTINF:1,\n0.ts\n#EXTINF:1,\n1.ts\n")
		} else {
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	defer server.Close()
	lost := make(chan error, 10)
	_, err := NewLine(t.Context(), Source{Name: server.URL + "/live.m3u8"}, Options{Lost: func(why error) { lost <- why }}).Next(t.Context())
	if err == nil || !strings.Contains(err.Error(), "403") || strings.Contains(err.Error(), KeyframesHelp) || len(lost) != 1 {
		t.Errorf("it fails with %q, and tells of %d losses", err, len(lost))
	}
}
