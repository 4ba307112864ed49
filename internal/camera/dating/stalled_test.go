//go:build linux

package dating

import (
	"bytes"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// While it is recorded, its port stays open and its next decoder is on the same connection.
func TestALateUDPSenderStartsAfreshAfterASilenceThoughItIsRecorded(t *testing.T) {
	for name, want := range map[string]bool{"udp://127.0.0.1:1": false, "tcp://127.0.0.1:1?listen": true} {
		link, start := new(tap.Tap), time.Unix(1e9, 0)
		d := Dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}
		for sender := range time.Duration(2) {
			start = start.Add(sender * 15 * time.Second)
			d.Connect(&decode.Decoder{Link: link, Input: decode.Input{Feed: source.Feed{Source: source.Source{Name: name}, Resumed: sender > 0}}}, frameTime, []decode.Picture{{Arrived: start}})
			for at := frameTime; at < 10*time.Second; at += frameTime {
				d.Date(&decode.Picture{Stamp: at, Arrived: start.Add(at + (1-sender)*(at/(5*time.Second))*time.Second)})
			}
		}
		if got := d.Delay(); got.Late() != want {
			t.Errorf("%s: it is %v behind", name, got.Backlog)
		}
	}
}

func TestALateWriterThatIsRestartedIntoAnOpenPipeStartsAfresh(t *testing.T) {
	flv := encodedBy("-c:v libx264 -preset ultrafast -f flv")
	stream := testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{}, io.NopCloser(bytes.NewReader(slices.Concat(flv, flv)))))
	for _, err := stream.Read(); err == nil; _, err = stream.Read() {
	}
	const flight = 10 * time.Second
	start, d := stream.Link.Heard().NewWriter.Add(-flight-time.Second), Dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}
	d.Connect(&decode.Decoder{Link: stream.Link}, frameTime, []decode.Picture{{Arrived: start}})
	for at := frameTime; at < 2*flight; at += frameTime {
		d.Date(&decode.Picture{Stamp: at % flight, Arrived: start.Add(at + min(at/(flight/2), 1)*time.Second)})
	}
	if got := d.Delay(); got.Late() {
		t.Errorf("it is %v behind", got.Backlog)
	}
}
