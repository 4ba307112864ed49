# The alert for a wrong `--advertise` could not fire

Found by a tester of the operator's tools.

**How it showed.** No camera could connect for a minute. Of 85 offers, none counted as a failed handshake.

**The cause.** Only the relay's own timeout counted, and our clients hang up sooner.

**The fix.** A session that ends after 2 s without having connected counts too. The same case now counts 81 of 86.

**The cost.** A far client whose hedged dial loses its race after 2 s counts as well.

**The test.** `TestAHandshakeThatItsClientGivesUpHasFailed` fails without it.
