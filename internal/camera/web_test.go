package camera

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// The tap must be in no server's way, and count the link to the one that sends the video.
func TestAWebSourceIsReadAndTimed(t *testing.T) {
	const far = 300 * time.Millisecond // each way
	folder := t.TempDir()
	testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=duration=3 -c:v libx264 -preset ultrafast -g 25 -f hls -hls_time 1 "+filepath.Join(folder, "v.m3u8"))...).Output())
	video := testkit.Must(os.ReadFile(filepath.Join(folder, "v0.ts")))
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir(folder)))
	mux.HandleFunc("/video", func(w http.ResponseWriter, r *http.Request) { w.Write(video) })
	mux.HandleFunc("/slow", func(w http.ResponseWriter, r *http.Request) { time.Sleep(2 * far); w.Write(video) })
	mux.HandleFunc("/moved", func(w http.ResponseWriter, r *http.Request) { http.Redirect(w, r, r.URL.RawQuery, http.StatusFound) })
	mux.HandleFunc("/digest", func(w http.ResponseWriter, r *http.Request) {
		sum := func(s string) string { return fmt.Sprintf("%x", md5.Sum([]byte(s))) }
		if !strings.Contains(r.Header.Get("Authorization"), sum(sum("admin:r:secret")+":n:"+sum("GET:"+r.RequestURI))) || r.URL.IsAbs() {
			w.Header().Set("WWW-Authenticate", `Digest realm="r", nonce="n"`)
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		w.Write(video)
	})
	plain, secure := httptest.NewServer(mux), httptest.NewTLSServer(mux)
	t.Cleanup(plain.Close)
	t.Cleanup(secure.Close)
	var link longLink
	link.set(far)
	near := plain.Listener.Addr().String()
	hosts := strings.NewReplacer("NEAR", near, "FARTLS", link.tcp(t, secure.Listener.Addr().String()), "FAR", link.tcp(t, near), "TLS", secure.Listener.Addr().String())
	for _, url := range []string{
		"http://NEAR/video", "http://admin:secret@NEAR/digest?channel=1", "http://NEAR/slow", "http://NEAR/v.m3u8", "https://TLS/video",
		"http://FAR/video", "https://FARTLS/video", "http://NEAR/moved?http://FAR/video",
	} {
		t.Run(regexp.MustCompile(`\W+`).ReplaceAllString(url, " "), func(t *testing.T) {
			t.Parallel()
			d, err := open(t.Context(), source.Source{Name: hosts.Replace(url), Pins: testPin()})
			if err != nil {
				t.Fatal(err)
			}
			defer d.End(nil)
			eventually(t, "the link is timed", func() bool { return !d.Link.Heard().Pending })
			if got := d.Link.Heard().RoundTrip; got == 0 || got >= 2*far != strings.Contains(url, "FAR") {
				t.Errorf("the round trip is %v", got)
			}
		})
	}
}

func TestAWebSourceThatCannotBeReachedSaysWhy(t *testing.T) {
	if _, err := open(t.Context(), source.Source{Name: "http://" + freeAddress() + "/video"}); err == nil || !strings.Contains(err.Error(), "refused") {
		t.Errorf("got %v", err)
	}
}

func TestABareTCPSourceIsTimed(t *testing.T) {
	address := freeAddress()
	i := inspect(t, source.Source{Name: "tcp://" + address}, newDrone(), "-f mpegts tcp://"+address+"?listen")
	defer i.judge()
	if i.awaitPicture(); i.delay().RoundTrip == 0 {
		t.Error("its link is not counted")
	}
}
