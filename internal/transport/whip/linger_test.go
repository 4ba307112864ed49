package whip

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestAViewersOfferThatIsGivenUpAsItIsAnsweredCanBeHungUp(t *testing.T) {
	for answeredAfter, want := range map[time.Duration]bool{400 * time.Millisecond: true, 600 * time.Millisecond: false} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			d := NewDialer(&http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return near, nil }},
				func(session.Request) string { return "" })
			ctx, hop := context.WithCancel(t.Context())
			go func() {
				defer far.Close()
				io.ReadAll(testkit.Must(http.ReadRequest(bufio.NewReader(far))).Body)
				hop()
				time.Sleep(answeredAfter)
				io.WriteString(far, "HTTP/1.1 201 Created\r\nLocation: /session/1\r\nContent-Length: 0\r\n\r\n")
			}()
			answer, _ := d.Signal(ctx, "http://relay", session.Request{Role: session.Watch, Camera: "drone"}, "v=0")
			if got := answer.Hangup != nil; got != want {
				t.Errorf("an answer after %v was waited for: %v", answeredAfter, got)
			}
			time.Sleep(time.Second)
		})
	}
}
