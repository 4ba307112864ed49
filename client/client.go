// Package client watches and publishes Steadycast cameras from Go.
//
// A [Viewer] or a [Publisher] needs the URL of one relay, and learns of the
// rest. It keeps a standby connection to a second, moves there when its own
// fails, and goes on trying until it is closed or its token is refused.
package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// Codec is a video format.
type Codec = media.Codec

// The codecs.
const (
	VP8  = media.VP8
	H264 = media.H264 // without B-frames
)

// Frame is one encoded picture.
type Frame struct {
	// Layer is its rank among the camera's layers by rate, from 0.
	Layer    int
	Keyframe bool
	// Captured is when the picture was taken, the same on all layers. A viewer
	// is given the earliest that this can have been, on its own clock, or the
	// zero time if that is not proved: see Basis and Reached.
	Captured time.Time
	// Data is a VP8 frame, or an H.264 access unit in Annex B form, whose
	// keyframes carry their SPS and PPS.
	Data []byte
	// Rotation is by how many degrees clockwise the decoded picture must be turned to be upright: 0, 90, 180 or 270.
	// A phone's changes as it is turned, at any frame.
	Rotation int
	// Telemetry travels with the frame. A thin layer carries fewer of its changes, so a viewer may be given earlier values, with their true Age.
	Telemetry Telemetry

	// Codec may change at a keyframe. When publishing it is ignored, unless [PublishConfig.OnCodec] is set.
	Codec Codec

	// The rest is filled in for a viewer, and ignored when publishing.

	// Reached is the earliest that the picture can have reached Steadycast. It is always
	// set, and is the same as Captured if the Basis is [Capture].
	Reached time.Time
	Basis   Basis
	// Delayed says that it is no live frame, but one of the delayed picture that [WatchConfig.Delay] asked for. Reached gives its age.
	Delayed bool
	// Publisher is the name in the publisher's token, and Run changes whenever another takes over or it starts
	// again. Either is zero if there is none, or for the moment that word of it is lost.
	Publisher string
	Run       uint32

	Timestamp uint32 // the camera's clock at capture, in ticks of 90 kHz
	Camera    string
	Relay     string // the URL of the one that sent it
	Session   uint64 // changes with each new connection
}

var (
	// ErrRefused is wrapped by the error of a client that gave up because
	// trying again cannot help, as with a bad or expired token.
	ErrRefused = errors.New("refused")
	// ErrClosed is the error of a client that has been closed.
	ErrClosed = errors.New("the client is closed")
	// ErrIncomplete is wrapped by the error that comes with a list of cameras
	// that may lack some, since a relay does not answer.
	ErrIncomplete = errors.New("the list may be incomplete")
)

func errorOf(refusal *session.Refusal) error {
	if refusal.Reason == session.Denied {
		return fmt.Errorf("%w: %s", ErrRefused, refusal.Detail)
	}
	return errors.New(refusal.Detail)
}

// unreachedPatience is how long a list waits for a relay that may be dead.
const unreachedPatience = 4 * time.Second

// Cameras returns the names of the live cameras that a token may watch. It
// also asks the relays that this one cannot reach, and waits up to 4 s for those to answer.
// If any does not, the names that were found come with an error that wraps ErrIncomplete.
func Cameras(ctx context.Context, relayURL, token string) ([]string, error) {
	return Network{}.Cameras(ctx, relayURL, token)
}

// Cameras is the function of that name, on this Network.
func (n Network) Cameras(ctx context.Context, relayURL, token string) ([]string, error) {
	address, err := whip.ParseAddress(relayURL)
	if err != nil {
		return nil, err
	}
	if no := checkToken(token); no != nil {
		return nil, errorOf(no)
	}
	guarded, err := n.guarded(modemsOf(n.Paths), address)
	if err != nil {
		return nil, err
	}
	dialer := whip.NewDialer(guarded, nil)
	defer dialer.Close()
	type list struct {
		Cameras   []relay.Listing
		Unreached []session.Address
		Complete  bool
		KnowsAll  bool `json:"knows_all"`
	}
	near := list{Complete: true, KnowsAll: true}
	if refusal := dialer.Get(ctx, address, "/api/cameras", token, &near); refusal != nil {
		return nil, errorOf(refusal)
	}
	far := make([]list, len(near.Unreached))
	var asking sync.WaitGroup
	for i, other := range near.Unreached {
		asking.Go(func() {
			ask, cancel := context.WithTimeout(ctx, unreachedPatience)
			defer cancel()
			dialer.Get(ask, other, "/api/cameras", token, &far[i])
		})
	}
	asking.Wait()
	names := []string{}
	for _, l := range append(far, near) {
		for _, camera := range l.Cameras {
			names = append(names, camera.Name)
		}
	}
	slices.Sort(names)
	var silent []string
	for i, l := range far {
		if l.Cameras == nil {
			silent = append(silent, string(near.Unreached[i]))
		}
	}
	switch {
	case near.Complete:
	case len(silent) > 0:
		err = fmt.Errorf("%w: no answer from %s", ErrIncomplete, strings.Join(silent, ", "))
	case len(far) == 0 || !near.KnowsAll:
		err = fmt.Errorf("%w: %s has not heard from all of its cluster", ErrIncomplete, address)
	}
	return slices.Compact(names), err
}
