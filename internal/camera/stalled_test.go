//go:build linux

package camera

import (
	"bytes"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// While it is recorded, its port stays open and its next decoder is on the same connection.
func TestALateUDPSenderStartsAfreshAfterASilenceThoughItIsRecorded(t *testing.T) {
	for name, want := range map[string]bool{"udp://127.0.0.1:1": false, "tcp://127.0.0.1:1?listen": true} {
		link, start := new(tap.Tap), time.Unix(1e9, 0)
		d := dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}
		for sender := range time.Duration(2) {
			start = start.Add(sender * 15 * time.Second)
			d.connect(&decoder{tap: link, source: input{Feed: source.Feed{Source: source.Source{Name: name}, Resumed: sender > 0}}}, frameTime, []picture{{arrived: start}})
			for at := frameTime; at < 10*time.Second; at += frameTime {
				d.date(&picture{stamp: at, arrived: start.Add(at + (1-sender)*(at/(5*time.Second))*time.Second)})
			}
		}
		if got := d.delay(); got.Late() != want {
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
	start, d := stream.Link.Heard().NewWriter.Add(-flight-time.Second), dater{Config: Config{Log: slog.New(slog.DiscardHandler)}}
	d.connect(&decoder{tap: stream.Link}, frameTime, []picture{{arrived: start}})
	for at := frameTime; at < 2*flight; at += frameTime {
		d.date(&picture{stamp: at % flight, arrived: start.Add(at + min(at/(flight/2), 1)*time.Second)})
	}
	if got := d.delay(); got.Late() {
		t.Errorf("it is %v behind", got.Backlog)
	}
}
