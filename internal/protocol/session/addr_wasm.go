package session

// AddrPort is empty in a browser, which tells a page no addresses. Package netip would add 25 kB to its download.
type AddrPort struct{}
