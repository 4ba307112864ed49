package control

var whyWords = [...]string{
	Best:        "the camera's best picture",
	Starting:    "starting, or still measuring the link",
	Link:        "the link has no room for more",
	Unsteady:    "the next layer keeps failing on this link",
	Shared:      "others behind the same uplink need the room",
	CameraLink:  "the camera's better layers have stopped coming; its own link may have no room",
	Capped:      "the viewer asked for no more",
	NoCamera:    "nothing is coming from the camera",
	TooSlow:     "the link cannot bring even the base layer in time",
	NoLease:     "the relay has not heard from the viewer",
	NoCodec:     "the viewer cannot decode the camera's codec",
	LateSource:  "by their timestamps, the camera's pictures reach the relay too late; the cause is not known",
	TooFar:      "the relay is too far away to prove that a picture is on time; its operator could set --max-asymmetry",
	MaybeShared: "the link seems to have no room for more, and may be shared with other viewers",
	Undelivered: "frames are late or missing; the cause is not known",
	RelayLink:   "a link between two relays has no room for more",
	FarCamera:   "the camera's region is too far away to prove that a picture is on time",
	RelayBusy:   "the relay is too busy to send more",
	Suspended:   "the relay is too busy to send any video, and will go on when it has room",
	Paused:      "the viewer has paused the video, to leave room for another picture",
	Doubted:     "the camera is sending, but its pictures are withheld because they are not known to be whole; the log of its agent or gateway says why",
}

// String returns the reason in plain words.
func (w Why) String() string {
	if int(w) >= len(whyWords) {
		return "for a reason that this version does not know"
	}
	return whyWords[w]
}

// CameraSendsNone reports whether the reason is that no video leaves the camera, however long a viewer would wait for a frame.
func (w Why) CameraSendsNone() bool { return w == NoCamera || w == Doubted }
