//go:build !linux

package camera

import "syscall"

// endsWithUs asks for nothing, since only Linux can end a child with its parent.
func endsWithUs() *syscall.SysProcAttr { return nil }
