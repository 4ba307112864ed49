//go:build !linux

package camera

import "os"

// Only Linux can look into a pipe, so elsewhere a named one keeps its watchdog.
const mayPeek = false

func peekAt(*os.File, int) (start []byte, silent bool) { return nil, false }

func asleep(int) bool { return false }

// allAsleep cannot tell, so the decoder is never blamed.
func allAsleep(int) bool { return true }
