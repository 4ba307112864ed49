# A lost relay's last event stood for good

**Found by** an independent test of the operator's tools. A relay was cut off, told the receiver `camera.unknown`, and was then stopped and removed, or given a new disk. The live camera stayed unknown.

**Cause.** A correction needed that relay's ledger.

**Fix.** The judge says every state again when a relay that had been silent for 4 s, without refusing connections, is removed, begins to refuse them, or answers as another process (`webhook/absentees.go`).

A first version repeated each last event at once. The seeded test then caught a judge that woke from a pause and said `camera.up` of a camera that had been off for 12 s. Each state is now judged anew.

A test of the fix found two gaps. A stand-in gave way to the first relay before it had said all, and a camera that was down was passed over while the lost relay stayed silent. A judge now goes on until it owes nothing, and such a camera is `unknown` (`TestACameraThatALostRelayMayHaveCalledUpIsOwedAnEvent`).

To do so after every death would be simpler. It would also send an event for each camera at each crash, where a failover is to send none.

**Tests.** `TestALedgerIsLostIfItsRelayEndsWhileItMayBeJudgingAlone`, `TestAStateIsSaidAgainOnlyIfItStillHolds`, `TestWhatALostRelayToldTheReceiverIsCorrected`.

**Cost, and what is left.** A machine that reboots costs an event for each camera. A cut by a firewall that refuses connections passes for a dead process, and a judge that restarts forgets who was silent. `TestWhatARelayToldTheReceiverFromBehindARefusingFirewallIsCorrected` is expected to fail.
