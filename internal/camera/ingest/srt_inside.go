package ingest

import (
	"errors"
	"reflect"
	"sync"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/congestion"
	"github.com/datarhei/gosrt/packet"
)

// The library drops packets at each of three short queues, has no option for that, and takes no correction for drift but its own.
// So we reach into it. See journal/decisions/cameras/srt-backlogs-and-drift.md.

var errOtherSRTLibrary = errors.New("this build's SRT library is not the one that it was written for")

// srtInside is what we use of a connection's own fields.
type srtInside struct {
	// arrivals has the packets that it is yet to look at.
	arrivals chan packet.Packet
	// drift is added to each packet's time, in microseconds. Only the goroutine that reads arrivals may touch it.
	drift    *int64
	receiver congestion.Receiver

	mu        *sync.RWMutex // the receiver's
	deliver   *func(packet.Packet)
	delivered chan packet.Packet
}

func insideOf(conn srt.Conn) (in srtInside, err error) {
	inner := any(conn)
	if called := reflect.ValueOf(conn).Elem().FieldByName("conn"); called.Kind() == reflect.Pointer {
		inner = reflect.NewAt(called.Type().Elem(), called.UnsafePointer()).Interface()
	}
	arrivals, delivered := unexported[chan packet.Packet](inner, "networkQueue"), unexported[chan packet.Packet](inner, "readQueue")
	receiver := unexported[congestion.Receiver](inner, "recv")
	if arrivals == nil || delivered == nil || receiver == nil {
		return in, errOtherSRTLibrary
	}
	in = srtInside{arrivals: *arrivals, drift: unexported[int64](inner, "tsbpdDrift"), receiver: *receiver, delivered: *delivered}
	in.mu, in.deliver = unexported[sync.RWMutex](in.receiver, "lock"), unexported[func(packet.Packet)](in.receiver, "deliver")
	if in.drift == nil || in.mu == nil || in.deliver == nil {
		return in, errOtherSRTLibrary
	}
	return in, nil
}

// deliverTo has each packet given to take once it is due, from the connection's first. Take must not wait, or call the connection.
func (in srtInside) deliverTo(take func(packet.Packet)) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for len(in.delivered) > 0 {
		take(<-in.delivered)
	}
	*in.deliver = take
}

// unexported returns a field of the struct that a pointer leads to, or nil if it has none of that name and type.
func unexported[T any](pointer any, name string) *T {
	field := reflect.ValueOf(pointer).Elem().FieldByName(name)
	if !field.IsValid() || field.Type() != reflect.TypeFor[T]() {
		return nil
	}
	return (*T)(field.Addr().UnsafePointer())
}
