package dating

import (
	"log/slog"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestTheRelayIsToldAtOnceWhenPicturesAreDoubtedAndWhenTheyAreWholeAgain(t *testing.T) {
	var told media.SourceDelay
	d := New(Config{Source: source.Source{Name: "test"}, Log: slog.New(slog.DiscardHandler), Explain: func(delay media.SourceDelay) { told = delay }}, time.Hour)
	for n := range 300 {
		at, doubted := time.Duration(n)*frameTime, n >= 160 && n < 235
		arrived := time.Unix(1e9, 0).Add(at)
		d.meter.Date(arrived, at, media.SourceDelay{})
		d.Doubt(doubted)
		if err := d.Review(arrived, 0); err != nil || told.Doubted != doubted {
			t.Fatalf("picture %d: doubted is %v, and the relay was told %v; error %v", n, doubted, told.Doubted, err)
		}
	}
}
