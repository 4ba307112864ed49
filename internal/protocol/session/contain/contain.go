// Package contain keeps a panic in one session's code from ending the process.
package contain

import (
	"fmt"
	"runtime/debug"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Panic is one that was contained.
type Panic struct {
	Session session.ID // zero if it is not known to be one session's
	Value   any
	Stack   []byte
}

// Guard is told of each panic that it contains. The nil Guard contains none,
// which is for tests and the lab: there a panic must fail the run.
type Guard func(Panic)

// Try calls f, and reports whether it returned. If not, the caller must
// let go of whatever f may have left half done.
func (g Guard) Try(id session.ID, f func()) (returned bool) {
	if g != nil {
		defer g.catch(id)
	}
	f()
	return true
}

func (g Guard) catch(id session.ID) {
	switch value := recover().(type) {
	case nil:
	case fatal:
		panic(value)
	default:
		g(Panic{id, value, debug.Stack()})
	}
}

// AsError is deferred by code that handles one source's or one file's bytes, in a process that many share. It makes an error of a panic.
func AsError(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("its video met a bug, which should be reported: %v\n%s", value, debug.Stack())
	}
}

// Call is f with AsError.
func Call(f func() error) (err error) {
	defer AsError(&err)
	return f()
}

// Never is deferred by code that a session may call, but which does the work of many, under
// a lock. A panic there passes every Guard: a process that ends is failed over from, and one that hangs is not.
func Never() {
	if value := recover(); value != nil {
		panic(fatal{value})
	}
}

type fatal struct{ value any }

func (f fatal) Error() string { return fmt.Sprint(f.value) }
