package gateway

import (
	"io"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/cameratest"
)

func TestANewProcessTakesOverThePortForChallenges(t *testing.T) {
	port, processes := cameratest.FreeAddress(), 0
	next := newRig(t).generations(func(c *Config) {
		processes++
		own := strconv.Itoa(processes)
		answer := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, own) })
		c.Certificates = &Certificates{Listen: port, Challenges: &http.Server{Handler: answer}, Status: func() (time.Time, bool) { return time.Time{}, false }}
	})
	for _, want := range []string{"1", "2"} {
		next()
		response := testkit.Must((&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + port))
		if got := string(testkit.Must(io.ReadAll(response.Body))); got != want {
			t.Errorf("process %s answered, want %s", got, want)
		}
	}
}
