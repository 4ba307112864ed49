//go:build !unix

package camera

import "syscall"

const (
	holdStill, goOn = syscall.Signal(0), syscall.Signal(0) // there are no such pipes
	mayCopyPackets  = false
)
