# No save is lost in silence

**The problem.** Three ways to lose a sharp still were found by using the page as an inspector would.

| steps | what came |
|---|---|
| Save and step five times, a second apart | The fifth file was 320×180. Its warning lasted 0.2 s, and then "Saved at 1920×1080" stood over that frame |
| On 500 kbps, save two frames of 15 s ago, and pick another camera | The second was 320×180 after 51 s, and its camera no longer had the frame |
| Save, leave the camera, and stop it; or reload | A small file or none, and no word |

They have three causes. A still that waited its turn was not asked for until then, while its camera keeps a frame for only a minute.
All outcomes shared one line, in a player that may be gone. And nothing told the browser that work was under way.

## A still that waits

On 500 kbps a still of 1080p takes about 6 s, so any queue can outlast the minute.

| option | |
|---|---|
| A longer queue | Mends the first row alone. Frames of 15 s ago are lost from the eighth on |
| Keep frames for longer | The source's minute is up to 256 MB already, and any limit is met by a longer queue |
| Fetch all at once | A relay sends a session one still, since each would take all of its room. All would also end late, and a reload would lose all |
| A new message that pins a frame | Needs a new agent and new relays, and a pinned frame needs its whole group of pictures |
| **`HEAD` on the still's own URL** | Chosen. A camera already keeps the stills that it has made, for transfers that are resumed, and finds them by their digest |

The page reserves each still that must wait, and later fetches it with `If-Range`. The relay only had to leave out the body, and not count that request against the session.
A camera kept 8 stills, and now keeps 64 within 32 MB. An older relay answers 429 to the `HEAD`, and the still is then asked for in its turn, as before.

One run each, in Chromium behind `steadycast link` at 500 kbps, with a file of 1080p:

| | |
|---|---|
| Nine frames of 15 s ago, saved a second apart | Nine files of 1920×1080, one each 5 to 7 s. The last was asked for when its frame was about 63 s old |
| Two such frames, and then another camera is picked | Both of 1920×1080, after 7 and 9 s |

## A small picture's session

A camera that becomes a small picture kept its still paced by that session, which on a full link leaves 8 kbps. Such a still now goes unpaced, as it does when the camera leaves the wall.
Pacing it by the large picture's session was not built: that link is just as full. A picture that has stopped for 3 s has no video to spare, and its still goes unpaced too. Before, it was refused for 35 s and lost.

## Where a warning lives

In the player, a warning goes with the player. An event would serve the project's own page, but a portal that does not listen would lose it. So the player puts one box on the page itself, which stays until it is dismissed, and moves into whatever fills the screen.
Each outcome names its camera and frame, since another may be shown by the time that it is read.

Pressing Stop on a long queue hands the browser many files at once, and Chromium drops those past ten a second with no word. Clips had met that already, so all files now share their pause of 250 ms.
