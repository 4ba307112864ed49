# A removed relay's alias hid its replacement

**Found by** an independent test of the cluster, in three runs of three. `--peers` named a relay by another address than its `--url`. It died and was removed. Its replacement had a new `--url` and the same name, and started beyond a cut. The rest gave 404 and a complete list for its live camera, and `token revoke` exited 0 while the token still worked there.

**Cause.** [The fix for a relay that counted twice](a-relay-with-two-names-counted-twice.md) let a removal cover the relay's alias for good. But the operator had spoken of the relay, and not of the name.

**Fix.** The alias of a removed relay is treated as that of a retired one: it is a member while it is silent (`cluster/aliases.go`). The same case on real processes now gives 503, an incomplete list and exit 3.

**Not taken.** To count the alias only if it fell silent after the removal. That saves the second removal below, but leaves the hole wherever the old machine had lost its power.

**Tests.** `TestTheSilentAliasOfARemovedRelayMayBeItsReplacement` fails without it. The two tests of the earlier fix wanted a removed relay's alias left out though it was silent, which is this bug. They now have it refuse connections, or be removed too.

**Cost.** If the machine has gone, its alias shows as a silent member after the removal, with all that follows from one: no answer is complete, and if all the rest restart they wait for it. Removing that name too ends this. An alias that refuses connections needs nothing. It is tried twice a second.
