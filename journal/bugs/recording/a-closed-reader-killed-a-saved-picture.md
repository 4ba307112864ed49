# A closed reader or terminal killed `watch --save`

**Found by** an independent test of the clients.

**How it showed.** `watch --save FILE --for 8s | head` died of SIGPIPE with 88 frames of 239. It left no message, no list of holes, and a file that was not synced. So it did when the player of `--save -` was closed.

**Cause.** Go ends a program whose standard output has lost its reader. Only the services had asked it not to. And no command handled SIGHUP.

**Fix** (`signals.go`). `watch --save` outlives the reader of its figures, and fails with status 1 if that of its video goes. Without `--save` it still ends with its reader, as `| head` expects.
Every command now takes SIGHUP as it does SIGTERM, unless that was ignored at its start, as under `nohup`.

**Test.** `TestASavedPictureEndsWellWhenItsReaderOrTerminalGoes`.

**Cost.** A relay or a recorder outlives its terminal by as long as it takes to stop.
