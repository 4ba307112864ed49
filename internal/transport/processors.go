package transport

import "github.com/steadycast/steadycast/internal/transport/udp"

// Cores returns how many cores the process may use.
var Cores = udp.Cores

// Reserve gives so many crowded loops one of Go's processors each. It is for a program's main: see [udp.Reserve].
func Reserve(loops int) { udp.Reserve(loops) }
