//go:build !linux

package tap

import (
	"context"
	"errors"
	"io/fs"
	"os/exec"
	"strconv"
	"strings"
	"time"
)

// ownPorts returns a test of whether a UDP port is a user's, as of now. It asks lsof, which comes with macOS.
// BSD's kernels let no other user share such a port. With no lsof, nothing can be told, and every port passes.
func ownPorts(user int) func(port int) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	lsof, err := exec.LookPath("lsof")
	if err != nil {
		lsof = "/usr/sbin/lsof"
	}
	sockets, err := exec.CommandContext(ctx, lsof, "-bwnP", "-a", "-u", strconv.Itoa(user), "-i4UDP", "-Fn").Output()
	unknown, ports := errors.Is(err, fs.ErrNotExist) || errors.Is(err, exec.ErrNotFound), map[string]bool{}
	for line := range strings.FieldsSeq(string(sockets)) {
		if local, _, _ := strings.Cut(line, "->"); strings.HasPrefix(local, "n") {
			ports[local[strings.LastIndexByte(local, ':')+1:]] = true
		}
	}
	return func(port int) bool { return unknown || ports[strconv.Itoa(port)] }
}
