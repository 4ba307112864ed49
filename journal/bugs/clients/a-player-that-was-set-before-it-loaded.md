# A player that was set before its module loaded showed the wrong camera

**Found by** an independent test of the clients.

**How it showed.** A page made the element and set its `camera` and `token` properties before the module had loaded, as frameworks do.
Setting `camera` later did nothing, so the first camera's picture went on under the second's name.

**Cause.** A property that is set before the class is defined belongs to the element itself, and hides the class's accessor.

**Fix.** When it is connected, the element takes such properties off itself and sets them again.

**Test.** `TestPropertiesThatWereSetBeforeTheModuleLoadedStillWork`.
