# A relay with two names counted twice

**Found by** an independent test of the operator's tools. With inner names in `--peers`, a dead relay was two silent members. The second outlasted its goodbye and its removal, so no answer was complete again, and after a restart the rest admitted nobody.

**Cause.** An address counted as an alias only while a session to it answered.

**Fix.** A relay remembers which name answered at each address, from the first question about members, and saves that (`cluster/aliases.go`). The alias is no member until a relay is heard by that name, or another answers there. The alias of a retired relay counts again while it is silent, since a new relay beyond a cut may have it.

**Tests.** `TestARelayWithTwoNamesIsOneMember`, `TestAnAliasOfARemovedRelayIsNoMemberAfterARestart`.

**Cost, and what is left.** A relay that starts with an empty disk while the other is dead has never heard the alias answer. It counts both, until each is removed.
