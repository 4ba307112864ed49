# A tap on + showed its tick only seconds later

Found by an independent test of the inspector's page, by touch. A second tap then undid the first.

**The cause.** The list is not drawn again while a button is pressed, lest the click be lost. After a tap the button is still `:active` during its click, so the tick waited for the next poll.

**The fix.** It is drawn during a click.

**The test.** `TestATapOnAPlusShowsItsTickAtOnce`.
