# Containing a camera's panic could end the relay

Found by a review of the design.

**How it showed.** Only in a test: no such panic is known.

**Cause.** The camera was given up while other loops could be reading the same maps.

**Fix.** That is done within Control. A token check also gives its slot back by `defer`.

**Tests.** `TestACameraThatPanicsApartLeavesTheMachineToControl`.
