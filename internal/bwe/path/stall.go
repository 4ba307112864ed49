package path

import "time"

// standstill is how much the delay must rise between two packets, beyond twice the time between them, to be no queue's
// doing. No generated crowd shows that, and the recorded cellular links do every few seconds.
const standstill = 30 * time.Millisecond

// StoodStill reports whether the link stopped between two packets that were sent so far apart, if the second took longer by rise.
func StoodStill(rise, apart time.Duration) bool { return rise > standstill+2*apart }
