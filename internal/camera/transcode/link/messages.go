// Package link has one gateway transcode for another. Each camera has a WebSocket, over TLS 1.3 in which both ends prove that they have the gateways' secret.
//
// [Peers] finds the helpers and gives a transcode.Transcoder for each, and a [Server] runs their jobs. docs/guides/sharing-transcoding.md has the limits.
package link

import (
	"bytes"
	"context"
	"encoding/json"
	"time"

	"github.com/coder/websocket"

	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// The paths have the link's version. Within a version fields may be added, but not changed: see testdata.
const (
	statePath = "/transcoding/v1/state"
	jobPath   = "/transcoding/v1/job"
)

const (
	// A message is a line of JSON, and then a unit's or a frame's bytes.
	largestMessage = ingest.MaxUnit + 4<<10
	// closeNoRoom ends a job's WebSocket with transcode.ErrNoRoom.
	closeNoRoom websocket.StatusCode = 4000
	// A helper speaks at least every pulse, and the pilot's gateway every keepAlive. Either hangs up on the other after silence.
	pulse, keepAlive, silence = 100 * time.Millisecond, time.Second, 5 * time.Second
)

// State is a helper's answer at statePath.
type State struct {
	// ID is the same at all of a gateway's addresses and processes.
	ID   string `json:"id"`
	Zone string `json:"zone"`
	// Room is in cores, with those of standbys, which give way. Spare is without those, and is negative once they are to.
	Room  float64 `json:"room"`
	Spare float64 `json:"spare"`
	// Leaving says that it takes no job.
	Leaving bool `json:"leaving"`
}

// opening is a job's first message.
type opening struct {
	Camera    string `json:"camera"`
	Layers    string `json:"layers"` // as in --layers
	High      bool   `json:"high"`
	Lossless  bool   `json:"lossless"`
	Unchecked bool   `json:"unchecked"`
	Width     int    `json:"width"`
	Height    int    `json:"height"`
	// Backlog is how many units have come since the keyframe. They follow at once.
	Backlog int `json:"backlog"`
}

// work is each later message to the helper. Its times count from the job's start, on the sender's clock.
type work struct {
	Sent      time.Duration           `json:"sent_ns"`
	Wanted    uint8                   `json:"wanted"`
	Standby   bool                    `json:"standby,omitzero"`
	Codec     uint8                   `json:"codec"`
	Passed    int64                   `json:"passed_bps,omitzero"`
	Width     int                     `json:"width"`
	Height    int                     `json:"height"`
	Rate      float64                 `json:"rate"`
	Reordered int                     `json:"reordered,omitzero"`
	Gradual   bool                    `json:"gradual,omitzero"`
	Deadline  time.Duration           `json:"deadline_ns"`
	Keyframes [media.MaxLayers]uint32 `json:"keyframes"`
	Unit      *unit                   `json:"unit,omitzero"`
}

// unit has what a decoder needs of a source.Unit. Both ends number a job's units from 1.
type unit struct {
	Codec    string         `json:"codec"`
	PTS      time.Duration  `json:"pts_ns"`
	DTS      time.Duration  `json:"dts_ns"`
	NoDTS    bool           `json:"no_dts,omitzero"`
	Key      bool           `json:"key,omitzero"`
	Lost     bool           `json:"lost,omitzero"`
	Unmarked bool           `json:"unmarked,omitzero"`
	Arrived  time.Duration  `json:"arrived_ns"`
	Dated    *time.Duration `json:"dated_ns,omitzero"`
	Late     bool           `json:"late,omitzero"`
	Passable bool           `json:"passable,omitzero"`
}

// report is each message from the helper. It has one of these, and no time of day.
type report struct {
	Status  *status  `json:"status,omitzero"`
	Picture *picture `json:"picture,omitzero"`
	Frame   *frame   `json:"frame,omitzero"`
}

type status struct {
	Granted uint8 `json:"granted"`
	Leaving bool  `json:"leaving,omitzero"`
}

type picture struct {
	Nth        int    `json:"nth"`
	Ticks      int64  `json:"ticks"`
	Dated      bool   `json:"dated,omitzero"`
	Live       bool   `json:"live,omitzero"`
	Late       bool   `json:"late,omitzero"`
	Damaged    bool   `json:"damaged,omitzero"`
	Malformed  bool   `json:"malformed,omitzero"`
	Interlaced bool   `json:"interlaced,omitzero"`
	Sum        uint32 `json:"sum"`
	// Filter is a place in decode.Filters, so that no text of a helper's reaches this gateway's ffmpeg.
	Filter int           `json:"filter"`
	Width  int           `json:"width"`
	Height int           `json:"height"`
	Behind time.Duration `json:"behind_ns,omitzero"`
	Unmade int           `json:"unmade,omitzero"`
}

type frame struct {
	Nth      int   `json:"nth"`
	Layer    int   `json:"layer"`
	Codec    uint8 `json:"codec"`
	Keyframe bool  `json:"keyframe,omitzero"`
}

func send(ctx context.Context, conn *websocket.Conn, head any, data []byte) error {
	line, err := json.Marshal(head)
	if err != nil {
		return err
	}
	ctx, stop := context.WithTimeout(ctx, silence)
	defer stop()
	return conn.Write(ctx, websocket.MessageBinary, append(append(line, '\n'), data...))
}

func receive(ctx context.Context, conn *websocket.Conn, patience time.Duration, head any) (data []byte, err error) {
	ctx, stop := context.WithTimeout(ctx, patience)
	defer stop()
	_, message, err := conn.Read(ctx)
	if err != nil {
		return nil, err
	}
	line, data, _ := bytes.Cut(message, []byte{'\n'})
	return data, json.Unmarshal(line, head)
}
