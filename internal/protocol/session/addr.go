//go:build !wasm

package session

import "net/netip"

// AddrPort is where a session's far end is.
type AddrPort = netip.AddrPort
