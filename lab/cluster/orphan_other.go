//go:build !linux

package cluster

import "syscall"

// Only Linux can end a relay whose parent was killed outright.
func dieWithParent() *syscall.SysProcAttr { return nil }
