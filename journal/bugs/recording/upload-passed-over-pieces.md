# An upload passed over pieces

**Found by:** an independent test of the operator's tools.

**How it showed.** `recording upload` sent nothing from a linked folder and exited 0, and failed on a read-only disk. A camera that could not be read was not listed.

**Cause.** The walk followed no link, recovery had to write, and any error passed for absence.

**Fix.** One walk follows links and reports errors. What cannot be finished on the disk is sent from memory.

**Tests.** `TestPiecesBehindLinksAreReadAndSent`, `TestAnHoursFolderThatCannotBeMadeHoldsUpNoVideo`, `TestACrashedAgentsDiskIsUploadedThoughItIsReadOnly`, `TestACameraThatCannotBeReadIsStillNamed`.

**Cost.** A link that leads nowhere fails a list.
