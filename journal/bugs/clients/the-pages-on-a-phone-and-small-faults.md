# Buttons moved under a finger, names looked alike, and other small faults of the pages

**Found by** an independent test of the pages.

**How it showed.**

| Fault | Fix |
|---|---|
| A second tap on Zoom in or Back 5 s met another button, since the first had laid the controls out anew | Zoom in keeps its place, and a tap on the same spot within 0.8 s repeats the first |
| `drone-turbine-1` and `drone-turbine-2` both read "drone-t..." | A name is cut at its start, and a long one takes the room of the layer's name |
| In the even grid the quality button was hidden, and the offers of a delay covered the name | The button is shown, and a tile has one small offer |
| A recording scrolled out of sight, and its labels covered up to two thirds of it | On a phone it stays at the top, with its labels above and below it |
| The pilot's title was cut | The header wraps |
| One's own link left the tab a guest for good | Leave this link |
| A person who had signed in was told to ask whoever sent the link | Refusals speak of their sign-in |
| Sharing failed on a device whose clock was slow | The dialog goes by a relay's clock |
| A guest with no recordings was offered them | The link is hidden |
| Q changed the limit unseen on a held frame, a pasted link lost its camera, `turbine-10` came before `turbine-2`, `max-layer=1.5` read "Up to undefined", and Space scrolled a first visit's page | Each does what was meant |
| Go kept the last camera's time, To here before the start cleared it, the menu of lengths kept the arrow keys, a bare `+09:00` was refused, and a flight that had ended was "Being recorded" | Each does what was meant, and the list says "Recorded in the last minute" |

**Cause.** Layouts that were checked only for fitting the screen, and words that were written for tokens.

**Fix.** See the table.

**Test.** `TestASecondTapOnTheSameSpotRepeatsTheFirstAndNamesDifferOnAPhone`, `TestTheRecordingsControlsDoWhatTheySayAndAPhoneKeepsThePictureInSight`, `TestPeopleAndGuestsAreToldAndOfferedOnlyWhatIsTrueOfThem` and `TestAWholeLinkInTheTokenBoxOpensItsCamera`. Space on a first visit and the tile's offer have none.

**Cost.** None.
