// Package whip is the HTTP side of a session, as both of its ends spell it:
// WHIP (RFC 9725) for cameras, WHEP for viewers, and Pull between relays.
package whip

import (
	"math/bits"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// SDP is the media type of offers and answers.
	SDP = "application/sdp"
	// MaxSDP bounds their size. A browser's, with every codec it has, is under 10 KB.
	MaxSDP = 64 << 10
)

// Prefix returns the path under which a role's offers go, before the camera's name.
func Prefix(role session.Role) string {
	return [...]string{session.Watch: "/whep/", session.Publish: "/whip/", session.Pull: "/pull/"}[role]
}

// URL returns where a relay takes the offer for a request.
func URL(relay session.Address, request session.Request) string {
	return withQuery(string(relay)+Prefix(request.Role)+url.PathEscape(request.Camera), queryOf(request))
}

func queryOf(request session.Request) url.Values {
	query := url.Values{}
	if request.Steered {
		query.Set("steered", "1")
	}
	if request.Insist {
		query.Set("insist", "1")
	}
	if request.Role == session.Watch && request.Purpose == session.Standby {
		query.Set("standby", "1")
	}
	if request.Role == session.Watch && request.Purpose == session.Failover {
		query.Set("failover", "1")
	}
	if request.Joins() {
		query.Set("start", strconv.Itoa(bits.TrailingZeros8(uint8(request.Starts))))
	}
	if request.FalseStart {
		query.Set("false_start", "1")
	}
	if request.Edge != "" {
		query.Set("edge", request.Edge)
	}
	if request.Run != 0 {
		query.Set("run", strconv.FormatUint(uint64(request.Run), 10))
		query.Set("age", strconv.FormatInt(request.Age.Milliseconds(), 10))
	}
	return query
}

func withQuery(target string, query url.Values) string {
	if len(query) == 0 {
		return target
	}
	return target + "?" + query.Encode()
}

// Request is the inverse of URL, given what the path said.
func Request(role session.Role, camera string, query url.Values) session.Request {
	request := session.Request{Role: role, Camera: camera, Steered: query.Get("steered") == "1", Insist: query.Get("insist") == "1"}
	if role == session.Watch && request.Insist && query.Get("standby") == "1" {
		request.Purpose = session.Standby
	} else if role == session.Watch && request.Insist && query.Get("failover") == "1" {
		request.Purpose = session.Failover
	}
	if start, bad := strconv.ParseUint(query.Get("start"), 10, 8); role == session.Watch && request.Steered && bad == nil && start < media.MaxLayers {
		request.Starts, request.FalseStart = request.Starts.With(media.Layer(start)), query.Get("false_start") == "1"
	}
	if role != session.Watch && request.Steered {
		request.Edge = query.Get("edge")
	}
	const ageBits = 39 // 17 years of milliseconds
	run, badRun := strconv.ParseUint(query.Get("run"), 10, 32)
	age, badAge := strconv.ParseUint(query.Get("age"), 10, ageBits)
	if role == session.Publish && request.Steered && badRun == nil && badAge == nil {
		request.Run, request.Age = uint32(run), time.Duration(age)*time.Millisecond
	}
	return request
}

// Problem is the JSON body of every response that says no.
type Problem struct {
	Error string          `json:"error"`
	Relay session.Address `json:"relay,omitempty"` // a better one to ask
	// RetryAfterMs is a session.Refusal's RetryAfter.
	RetryAfterMs int64 `json:"retry_after_ms,omitempty"`
}

// Status returns the HTTP status that tells a client of a refusal.
func Status(reason session.Reason, steered bool) int {
	switch reason {
	case session.Elsewhere:
		// A steered client must know which relay it ends up on, and a page can
		// neither read a redirect nor keep its Authorization across one.
		if steered {
			return http.StatusMisdirectedRequest
		}
		return http.StatusTemporaryRedirect
	case session.NoCamera:
		return http.StatusNotFound
	case session.Denied:
		return http.StatusBadRequest
	default:
		return http.StatusServiceUnavailable
	}
}
