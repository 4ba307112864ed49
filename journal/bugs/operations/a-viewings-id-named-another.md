# A viewing's id named another viewing

**Found by** an independent test of the core, with no fault.

**How it showed.** A viewer watched two cameras, and then the first again. Its first two viewings had one id. The third had that id too in a search that began just before it, and the id then brought the first.

**Cause.** The id was the player's, with a time added only for a later visit to one camera within the time that was searched.

**Fix.** Every id has a moment of its viewing, and a digest of its name and camera. It finds the viewing which has that moment. If the moment is outside the time that is asked for, a wider search tells which that is.
The player's id alone still gives all of its viewings.

**Not taken.** One id whatever is searched. A search does not see when a viewing began before its time, and every search would have to go back through all relays' records.

**Test.** `TestAnIDNamesOneViewingWhateverTimeIsSearched`.

**Cost.** Ids are longer, in the CSV too, and an older relay finds nothing by a new one.
