# Garbled pictures were listed as sound

**Found by:** an independent test of recording.

**How it showed.** After an encoder dropped frames, 95 garbled ones lay in no hole.

**Cause.** The cutter heeded only the link's losses, and any keyframe ended the damage.

**Fix.** `camera.Continuity` applies the live picture's rules to headers and timestamps, and follows a refresh to its end. The live decoder reports what it finds malformed.

**Tests.** `TestEveryGarbledPictureLiesInAHole`, `TestWhatTheLiveDecoderFindsMalformedIsListed`.

**Cost.** Damage that only a decoder shows is not seen while a gateway's camera rests, nor once its piece is finished.
