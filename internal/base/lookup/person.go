package lookup

import "net/netip"

// Person is a search for somebody by name. One who has no name goes by their address.
type Person struct{ name, address Term }

// ForPerson takes what was typed.
func ForPerson(text string) Person {
	p := Person{For(text), For(text)}
	if pasted, err := netip.ParseAddrPort(text); err == nil { // as the list of viewers shows it
		p.address = For(pasted.Addr().String())
	}
	return p
}

// Is reports whether somebody is found.
func (p Person) Is(name string, address netip.Addr) bool {
	return p.name.In(name) || name == "" && p.address.In(address.String())
}
