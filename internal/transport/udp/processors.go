package udp

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
)

// Cores returns how many cores the process may use.
var Cores = sync.OnceValue(func() int { return runtime.GOMAXPROCS(0) })

// reserved is how many crowded loops have a processor of their own.
var reserved atomic.Int32

// Reserve gives so many crowded loops one of Go's processors each, on top of
// one for each core, unless GOMAXPROCS is set. It is for a program's main.
//
// Such a loop is never idle for long enough to give up its processor. With none
// to spare, the workers and the collector's threads wait for one in turns of
// 10 ms, though cores are idle. The kernel shares cores out far more finely.
func Reserve(loops int) {
	if cores := Cores(); os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(cores + int(reserved.Add(int32(loops))))
	}
}

// ReserveAnother is for a loop that starts later. It does nothing unless the program has called Reserve.
func ReserveAnother() {
	if reserved.Load() > 0 {
		Reserve(1)
	}
}
