// Package session is the contract between the state machines that decide
// (relay, viewer, publisher) and the shells that do their I/O (real WebRTC, or
// the lab's virtual time).
//
// A session is one WHIP or WHEP connection. The shell does its signalling, its
// handshakes and its encryption; the machine sees plain RTP and RTCP.
//
// A shell calls a machine from one goroutine at a time, and never from inside
// a call that the machine made to the shell.
package session

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// ID names a session within one shell. Zero is no session, and no ID is used twice.
type ID uint64

// Address is where a relay takes offers: its base URL.
type Address string

// Overhead is what IPv4, UDP and SRTP's AES-GCM tag add to an RTP packet. RTCP
// costs four bytes more, for its index.
const Overhead units.Bytes = 20 + 8 + 16

// StaleAfter is when a relay's decision to send stops counting. A frame may have
// grown too old since, or the viewer may have gone to another relay.
const StaleAfter = 30 * time.Millisecond

// AtOnce is what a Server's Advance returns to be called again with a fresh now, before anything more is read.
// A shell may treat it as any other time that has passed.
const AtOnce units.Instant = -1

// Machine is a state machine that a shell drives.
type Machine interface {
	// Opened says that a session's handshake is done. It may now be sent on.
	Opened(now units.Instant, id ID, terms Terms)
	// Closed says that a session ended, or that a dialled or admitted one never
	// opened. It is not called for a session that the machine closed.
	Closed(now units.Instant, id ID, why Refusal)
	// Receive hands over one RTP or RTCP datagram, valid until it returns.
	// arrived is when the network delivered it, which under load is before now.
	Receive(now, arrived units.Instant, id ID, datagram []byte)
	// Advance does what is due and returns when it must next be called. The
	// shell calls it then, at the start, and after any other calls.
	Advance(now units.Instant) (next units.Instant)
}

// Server is a Machine that also takes sessions: a relay.
type Server interface {
	Machine
	// Admit judges an offer whose token was good. A nil result accepts it, and
	// Opened or Closed follows.
	Admit(now units.Instant, id ID, request Request) *Refusal
	// Checked says that an admitted session's first ICE check has come. No DTLS has left before now.
	Checked(now units.Instant, id ID)
	// Moving says that a session's far end has been heard from a new address,
	// which is being challenged. It may be said often, and may come to nothing.
	Moving(now units.Instant, id ID, to AddrPort)
	// Moved says that a session's far end has proved a new address.
	Moved(now units.Instant, id ID, remote AddrPort)
	// Delayed says that what the machine sent between from and until may have
	// left as late as until, so its send times cannot be trusted. RTP that was
	// StaleAfter old by then may have been dropped.
	Delayed(from, until units.Instant)
	// Worked says how busy the shell has been since the last call. A real shell
	// calls it about ten times a second.
	Worked(now units.Instant, work Work)
	// Heard hands over a message from the Bus, valid until it returns.
	Heard(now units.Instant, subject string, message []byte)
}

// Work is a shell's load.
type Work struct {
	Loop  float64 // the share of its loop's time that went on what nothing else can do
	Cores float64 // that, less its waits for other loops, and all encrypting and sending
}

// Sender sends on open sessions.
type Sender interface {
	// Send sends one datagram, head followed by body. The two parts let many
	// viewers share one body. The shell is done with both when Send returns.
	// Only one session's datagrams keep their order, except that a
	// control.Release overtakes none of any session.
	Send(id ID, head, body []byte)
}

// Shell is what a machine may ask for.
type Shell interface {
	Sender
	// Dial offers a session to one relay. Opened or Closed follows, though a
	// silent relay may take many seconds: a machine in a hurry keeps its own time.
	Dial(relay Address, request Request) ID
	// Stalled returns how long a dialled session has gone without a step toward
	// opening. It tells a silent relay from a long or thin path.
	Stalled(id ID) time.Duration
	// Close ends a session, open or not, and tells the far end if it can.
	Close(id ID)
}

// Keeper is a Shell that can keep a connection open for later offers.
type Keeper interface {
	// Keep makes a small request of a relay, on the connection that an offer would use.
	Keep(relay Address)
}

// Bus carries soft state between relays. Any message may be lost, and nobody
// hears their own.
type Bus interface {
	Subscribe(subject string)
	Unsubscribe(subject string)
	Publish(subject string, message []byte)
}

// Prefetcher is a Shell that gains by knowing which sessions are about to be sent video.
type Prefetcher interface {
	// Prefetch begins to bring a session's state into the cache. It changes nothing but speed.
	Prefetch(id ID)
}
