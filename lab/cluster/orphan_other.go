//go:build !linux

package cluster

import "syscall"

// DieWithParent does nothing: only Linux can end a relay whose parent was killed outright.
func DieWithParent() *syscall.SysProcAttr { return nil }
