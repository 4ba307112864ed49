# A link to a past flight opened on an error

**Found by** an independent test of the pages.

**How it showed.** The guest of a marked span saw "No picture", and was told to ask for another link, five times of five. The list called a flight of 60 s one of 20 s, or said "None", with no word of what was withheld. A report of exactly the span said that its guest could see only some of it.

**Cause.** The link opens at the start of its span, and the keyframe of that frame lies before the span. Playback went on past such frames only while playing. The list ignored the times that a relay marks as withheld. The report took a request that ends with the span for one that goes beyond it.

**Fix.** At the start of a span, playback goes on to the first keyframe, and a guest's link goes on to the first video. The list names what is withheld, and marks each flight that touches it. The report compares the two ends.

**Test.** `TestASpanOpensAtItsFirstPictureAndItsListSaysWhatIsWithheld`.

**Cost.** One refused request for each half second before that keyframe.
