package source

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

func TestAStopWaitsForABacklogForAsLongAsItIsBeingDecoded(t *testing.T) {
	film := encodedBy("-f mpeg2video")
	for rule, tc := range map[string]struct {
		perPicture time.Duration
		want       error
	}{
		"a slow decoder":    {2 * time.Second, nil},
		"one that is stuck": {time.Hour, ingest.ErrUnread},
	} {
		synctest.Test(t, func(t *testing.T) {
			stream := testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{AnyFormat: true}, io.NopCloser(bytes.NewReader(film))))
			c := testkit.Must(recorded(Source{Name: "/dev/stdin"}).take(t.Context(), stream))
			<-c.ended
			decoded := make(chan struct{})
			go func() {
				defer close(decoded)
				for nth := range c.replay.Newest().Nth {
					time.Sleep(tc.perPicture)
					c.ledger.Admits(Unit{Nth: nth + 1})
				}
				c.settle()
			}()
			if err := c.finish(); err != tc.want {
				t.Errorf("%s: after %d pictures it ends with %v", rule, c.ledger.decoded.Load(), err)
			}
			<-decoded
			time.Sleep(time.Minute)
		})
	}
}
