# A receiver kept a false state after a refusing firewall, a pause or a restart

**Found by** developers, as what [an earlier fix](a-lost-relays-last-event-stood.md) left, and by two independent tests. In each case a relay told the receiver something that no other had copied, and then lost its ledger.

| Cause | Fix |
|---|---|
| A refused connection passed for a death | Such a relay is absent like any other. States are said again when it is removed, or is back as another process |
| A judge that restarted forgot who was absent | Followers copy that, and give it back |
| It also forgot what it had yet to say again | The doubt is a mark on each event in the ledger. `Judge.Owes` is gone |
| A relay that was paused had found nobody absent | A break in its own turns counts as everybody's absence, for a judge and for a follower |
| A backup's `camera.down` was trusted while a relay was silent | It is followed by `camera.unknown`, as any doubted state is |

The first would send an event for every camera after each crash. So a relay touches an empty file each second, and after a restart says when its last process ended. If that is when it fell silent, it said nothing alone. A backup, an empty disk, or a process that ran on gives another time or none.

**Not taken.** To save the ledger's run and serial, and compare those. A backup from just before a cut has the same.

**Tests.** `TestWhatARelayToldTheReceiverFromBehindARefusingFirewallIsCorrected`, those of `webhook/attendance_test.go`, and `TestACameraThatOnlyABackupCallsDownIsOwedAnEvent`.

**Cost.** A relay that crashes and is removed, or comes back with another disk, costs an event for each camera. If all restart and one stays silent, cameras that were down become unknown. As for a 404, a relay that said goodbye and refuses connections is believed to be down.
