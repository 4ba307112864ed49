package link

import (
	"errors"
	"fmt"
	"net/netip"
	"strconv"
	"strings"
)

// SDP is edited line by line, so that all else in it, and fragments for trickle
// ICE, pass unchanged.

const candidatePrefix = "a=candidate:"

// bestCandidate returns the UDP candidate of highest priority, IPv4 before IPv6.
func bestCandidate(sdp string) (netip.AddrPort, error) {
	var best netip.AddrPort
	var bestRank uint64
	for line := range strings.Lines(sdp) {
		// RFC 8839 §5.1: foundation, component, transport, priority, address, port.
		f := strings.Fields(line)
		if !strings.HasPrefix(line, candidatePrefix) || len(f) < 6 || f[1] != "1" || !strings.EqualFold(f[2], "udp") {
			continue
		}
		rank, badRank := strconv.ParseUint(f[3], 10, 32)
		ip, badIP := netip.ParseAddr(f[4])
		port, badPort := strconv.ParseUint(f[5], 10, 16)
		if errors.Join(badRank, badIP, badPort) != nil {
			continue
		}
		if ip.Is4() {
			rank += 1 << 32
		}
		if !best.IsValid() || rank > bestRank {
			best, bestRank = netip.AddrPortFrom(ip, uint16(port)), rank
		}
	}
	if !best.IsValid() {
		return best, errors.New("the answer has no UDP candidate with an IP address; have the server offer one")
	}
	return best, nil
}

// replaceCandidates puts only in place of each section's candidates. With the
// zero address it just removes them.
func replaceCandidates(sdp string, only netip.AddrPort) string {
	var out strings.Builder
	placed := false
	for line := range strings.Lines(sdp) {
		switch {
		case strings.HasPrefix(line, candidatePrefix):
			if !placed && only.IsValid() {
				fmt.Fprintf(&out, "%s1 1 udp 2130706431 %s %d typ host\r\n", candidatePrefix, only.Addr(), only.Port())
			}
			placed = true
			continue
		case strings.HasPrefix(line, "a=end-of-candidates") && !only.IsValid():
			continue // or a full ICE agent would give up before the first check reaches it
		case strings.HasPrefix(line, "m="):
			placed = false
		}
		out.WriteString(line)
	}
	return out.String()
}

// receivesOnly reports whether an answer takes media and sends none, as in WHIP.
func receivesOnly(answer string) bool {
	return strings.Contains(answer, "a=recvonly") && !strings.Contains(answer, "a=sendonly")
}
