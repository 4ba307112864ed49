package webhook

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

const (
	// patience and leastSecret are the least that Standard Webhooks recommends.
	patience, leastSecret = 15 * time.Second, 24
	// atOnce bounds the requests under way. One that has taken slowAfter holds up no other, so with those there are at most 480.
	atOnce, slowAfter = 16, 500 * time.Millisecond
	// HTTP/2 keeps a connection on which a request has timed out, so one that is silent for pingAfter is pinged, and has as long to answer.
	pingAfter = 5 * time.Second
	// The wait after a failure doubles from firstWait to longestWait.
	firstWait, longestWait = time.Second, time.Minute
)

// Sender delivers a Ledger's Events to one URL, signed by the Standard Webhooks convention.
type Sender struct {
	url    string
	signer *standardwebhooks.Webhook
	client http.Client
}

// NewSender checks its settings. No error repeats either, since a URL may hold a secret too.
func NewSender(target, secret string) (*Sender, error) {
	if u, err := url.Parse(target); err != nil || u.Hostname() == "" || u.Scheme != "https" && u.Scheme != "http" {
		return nil, errors.New("--webhook is no URL; give one such as https://portal.example.com/hooks/steadycast")
	}
	key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(strings.TrimSpace(secret), "whsec_"))
	if err != nil || len(key) < leastSecret {
		return nil, fmt.Errorf("--webhook-secret must be whsec_ and at least %d bytes in base64; make one with: echo whsec_$(openssl rand -base64 32)", leastSecret)
	}
	signer, err := standardwebhooks.NewWebhookRaw(key)
	return &Sender{target, signer, http.Client{
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: atOnce, IdleConnTimeout: time.Minute,
			HTTP2: &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingAfter},
		},
		Timeout:       patience,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, err
}

// Body is what a receiver gets.
type Body struct {
	Type      Type   `json:"type"`
	Timestamp string `json:"timestamp"`
	// Sequence orders a camera's events. It is what Timestamp would be if that could never go back.
	Sequence int64 `json:"sequence"`
	Data     Data  `json:"data"`
}

func (e Event) body() Body {
	judged := time.UnixMilli(cmp.Or(e.Observed, e.At))
	return Body{Type: e.Type, Timestamp: judged.UTC().Format("2006-01-02T15:04:05.000Z"), Sequence: e.At, Data: e.Data}
}

func (s *Sender) post(ctx context.Context, e Event) error {
	body, _ := json.Marshal(e.body()) // it is all strings and a number
	now := time.Now()
	signature, err := s.signer.Sign(e.ID, now, body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set(standardwebhooks.HeaderWebhookID, e.ID)
	request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
	request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	response, err := s.client.Do(request)
	if err != nil {
		return errors.Unwrap(err) // the wrapper has the URL
	}
	defer response.Body.Close()
	io.CopyN(io.Discard, response.Body, 64<<10) // so that the connection can be used again
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("it answered %d", response.StatusCode)
	}
	return nil
}

// attempts is how an Event has fared at this relay.
type attempts struct {
	since  time.Time // when it became its camera's first
	wait   time.Duration
	nextAt time.Time
}

// Run delivers the pending Events that are this relay's to send, each camera's in order, until ctx ends. It reports the outcome of each attempt.
func (s *Sender) Run(ctx context.Context, l *Ledger, ours func(Waiting) bool, report func(error)) {
	type outcome struct {
		Event
		err error
	}
	var posting sync.WaitGroup
	defer s.client.CloseIdleConnections()
	defer posting.Wait()
	var due []Event
	tried, underWay := map[string]attempts{}, map[string]time.Time{}
	backlogs, deliveredLast := map[string]time.Time{}, false // the first by camera
	outcomes := make(chan outcome)
	for tick := time.Tick(250 * time.Millisecond); ctx.Err() == nil; {
		select {
		case now := <-tick:
			before, backlogsBefore := tried, backlogs
			due, tried, backlogs = nil, map[string]attempts{}, map[string]time.Time{}
			for _, e := range l.Pending() {
				a := cmp.Or(before[e.ID], attempts{since: now})
				tried[e.ID], backlogs[e.Data.Camera] = a, cmp.Or(backlogsBefore[e.Data.Camera], now)
				if underWay[e.ID].IsZero() && now.After(a.nextAt) && ours(Waiting{now.Sub(a.since), now.Sub(backlogs[e.Data.Camera]), deliveredLast}) {
					due = append(due, e)
				}
				delete(before, e.ID)
			}
			deliveredLast = deliveredLast && len(before) == 0 // those that are left were delivered by others
			// Those that have failed least go first.
			slices.SortStableFunc(due, func(a, b Event) int {
				x, y := tried[a.ID], tried[b.ID]
				return cmp.Or(cmp.Compare(x.wait, y.wait), x.nextAt.Compare(y.nextAt))
			})
		case o := <-outcomes:
			wait := min(max(2*tried[o.ID].wait, firstWait), longestWait)
			tried[o.ID] = attempts{since: tried[o.ID].since, wait: wait, nextAt: time.Now().Add(wait)}
			delete(underWay, o.ID)
			if report(o.err); o.err == nil {
				o.Done = time.Now().UnixMilli()
				l.Merge(o.Event)
				delete(tried, o.ID)
				deliveredLast = true
			}
		case <-ctx.Done():
		}
		for room := atOnce - recent(underWay); len(due) > 0 && room > 0; due, room = due[1:], room-1 {
			e := due[0]
			underWay[e.ID] = time.Now()
			posting.Go(func() {
				select {
				case outcomes <- outcome{e, s.post(ctx, e)}:
				case <-ctx.Done():
				}
			})
		}
	}
}

// recent counts the requests that are not yet slow, given when each began.
func recent(underWay map[string]time.Time) (n int) {
	for _, began := range underWay {
		if time.Since(began) < slowAfter {
			n++
		}
	}
	return n
}
