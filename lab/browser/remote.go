package browser

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/gorilla/websocket"
)

// remote is a connection to a browser. Chromium's DevTools protocol and
// Firefox's WebDriver BiDi have different commands in the same envelope.
type remote struct {
	conn    *websocket.Conn
	sent    int
	replies chan reply
}

type object = map[string]any

type command struct {
	ID      int    `json:"id"`
	Session string `json:"sessionId,omitempty"`
	Method  string `json:"method"`
	Params  object `json:"params"`
}

type reply struct {
	ID            int
	Result, Error json.RawMessage
}

func dial(ctx context.Context, url string) (*remote, error) {
	conn, _, err := new(websocket.Dialer).DialContext(ctx, url, nil)
	if err != nil {
		return nil, err
	}
	r := &remote{conn: conn, replies: make(chan reply, 16)}
	go func() {
		defer close(r.replies)
		for next := (reply{}); conn.ReadJSON(&next) == nil; next = (reply{}) {
			select {
			case r.replies <- next:
			default: // nobody has been waiting for any
			}
		}
	}()
	return r, nil
}

// send does not wait for a reply, which a page that is loading would hold up.
func (r *remote) send(c command) error {
	r.sent++
	c.ID = r.sent
	return r.conn.WriteJSON(c)
}

// call sends a command, and reads its result.
func (r *remote) call(ctx context.Context, c command, result any) error {
	for len(r.replies) > 0 {
		<-r.replies
	}
	if err := r.send(c); err != nil {
		return err
	}
	for {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s: %w", c.Method, context.Cause(ctx))
		case got, open := <-r.replies:
			switch {
			case !open:
				return errors.New("the browser hung up")
			case got.ID != r.sent:
			case got.Error != nil:
				return fmt.Errorf("%s: %s", c.Method, got.Error)
			default:
				return json.Unmarshal(got.Result, result)
			}
		}
	}
}
