# "Confirmed" left out an edge, or a new member

Found by an independent test of access.

**How it showed.** The command exited with 0 while the token worked at a silent edge, or at a relay that only the others knew.

**Cause.** The relay that was asked went by its own list of members alone.

**Fix.** Each answer names the members, and those are told too. Edges' relays say which list they have saved, and who their peers are. An edge confirms only a token that is valid nowhere else.

**Tests.** `TestARevocationIsConfirmedOnlyOnceTheEdgesWhereItMattersHaveIt`, `TestAMemberThatOnlyAPeerKnowsOfMustConfirmToo`.

**Cost.** With edges, the command waits up to 5 s. A name, ID or stream key is not confirmed while an edge is silent, or has yet to be upgraded.
