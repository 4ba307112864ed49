# Small inputs took minutes or gigabytes, and a decoder's feed could end a gateway

**Found by** a review. A DASH manifest of 380 KB, or an HLS playlist of 16 MB, took over 1.5 GB. The restart of a finished playlist of two hours took 7 s. One keyframe with many parameter sets held a gateway's core for minutes. A panic that was planted in a decoder's feed ended the process.

**Cause.** A template was filled in before its length was checked. HLS had no limit on segments. Each name was compared with every other. A picture was copied once for each SPS in it. Two goroutines that handle a camera's bytes did not contain their panics.

**Fix.** A manifest's names are bounded before they are multiplied. A live playlist keeps its newest 65,536 to 131,072 segments, a finished one with more is not read here, and a master playlist may have 256 renditions. Names are looked up in a map. A picture is copied once. The feeds of decoders and encoders end only their own ffmpeg.

**Tests.** `TestAManifestsNamesAreBoundedBeforeTheyAreFilledIn`, `TestOfAnEndlessPlaylistOnlyTheNewestSegmentsAreKept`, `TestARestartOfALongPlaylistIsNoMoreWorkThanReadingIt`, `TestAPictureIsCopiedOnceHoweverManyOfItsParameterSetsAreFilledIn` and `TestAPanicWhileADecoderIsFedEndsOnlyThatDecoder`. The encoder's feed has none. It costs nothing.
