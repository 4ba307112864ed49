openapi: 3.1.0
info:
  title: Steadycast
  version: "1"
  description: |
    The HTTP API of a relay. Any relay answers for the whole cluster, to any origin.
    Answers may gain fields. Rates are bits a second. Layers count from 0, and -1 is no video.
    Paths under /peer/, /pull/ and /edge/ are between relays, and are left out, as are the pages and the --admin port.
  license: {name: Apache 2.0, identifier: Apache-2.0}
servers:
  - url: https://relay-1.example.com
security:
  - bearer: []
  - query: []
tags:
  - {name: sessions, description: Publishing by WHIP and watching by WHEP.}
  - {name: cameras, description: "Lists, stills and recordings."}
  - {name: people, description: "Signing in, and links. An ID token of the relay's --oidc-issuer is taken wherever a token is."}
  - {name: inspecting, description: "Directing a pilot, and findings."}
  - {name: operators, description: These need a token with `operate`.}
  - {name: health, description: These need no token.}

paths:
  /whip/{camera}:
    parameters: [{$ref: "#/components/parameters/camera"}]
    post:
      operationId: publish
      summary: Publish a camera (RFC 9725)
      tags: [sessions]
      parameters: [{$ref: "#/components/parameters/insist"}, {$ref: "#/components/parameters/steered"}]
      requestBody: {$ref: "#/components/requestBodies/Offer"}
      responses:
        "201": {$ref: "#/components/responses/Answer"}
        "307": {$ref: "#/components/responses/Elsewhere"}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: probeWhip
      summary: See whether a relay is there
      tags: [health]
      security: []
      responses:
        "200": {description: It is. There is no body.}
  /rtc/v1/whip/:
    post:
      operationId: publishByQuery
      summary: Publish from a DJI dock that takes no other path
      tags: [sessions]
      parameters:
        - {name: stream, in: query, required: true, schema: {$ref: "#/components/schemas/CameraName"}}
      requestBody: {$ref: "#/components/requestBodies/Offer"}
      responses:
        "201": {$ref: "#/components/responses/Answer"}
        "307": {$ref: "#/components/responses/Elsewhere"}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /whep/{camera}:
    parameters: [{$ref: "#/components/parameters/camera"}]
    post:
      operationId: watch
      summary: Watch a camera
      description: 404 means that every relay has said that it has no such camera. If one does not answer, it is 503.
      tags: [sessions]
      parameters: [{$ref: "#/components/parameters/insist"}, {$ref: "#/components/parameters/steered"}, {$ref: "#/components/parameters/viewing"}]
      requestBody: {$ref: "#/components/requestBodies/Offer"}
      responses:
        "201": {$ref: "#/components/responses/Answer"}
        "307": {$ref: "#/components/responses/Elsewhere"}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: probeWhep
      summary: See whether a relay is there
      tags: [health]
      security: []
      responses:
        "200": {description: It is. There is no body.}
  /watch/{camera}:
    get:
      operationId: watchOnWebSocket
      summary: Watch on a WebSocket, as protocol.md describes
      tags: [sessions]
      parameters:
        - $ref: "#/components/parameters/camera"
        - $ref: "#/components/parameters/insist"
        - $ref: "#/components/parameters/viewing"
        - {name: codecs, in: query, schema: {type: string}, example: "vp8,h264"}
      responses:
        "101": {description: The first message says whether the session was accepted.}
        4XX: {$ref: "#/components/responses/Refused"}
  /publish/{camera}:
    get:
      operationId: publishOnWebSocket
      summary: Publish on a WebSocket, as protocol.md describes
      tags: [sessions]
      parameters:
        - $ref: "#/components/parameters/camera"
        - $ref: "#/components/parameters/insist"
        - {name: codec, in: query, required: true, schema: {type: string, enum: [vp8, h264]}}
        - {name: layers, in: query, required: true, schema: {type: integer, minimum: 1, maximum: 3}}
      responses:
        "101": {description: The first message says whether the session was accepted.}
        4XX: {$ref: "#/components/responses/Refused"}
  /session/{key}:
    parameters:
      - {name: key, in: path, required: true, description: From an answer's Location., schema: {type: string}}
    get:
      operationId: joinSession
      summary: Open one more WebSocket of a session, on its own relay
      tags: [sessions]
      responses:
        "101": {description: The first message says whether it was accepted.}
        "200": {description: The request was for no WebSocket.}
    patch:
      operationId: renewSession
      summary: With no body, make a session last as long as this token
      tags: [sessions]
      requestBody:
        description: Trickled candidates are ignored, and an ICE restart gets 422.
        content: {application/trickle-ice-sdpfrag: {schema: {type: string}}}
      responses:
        "204": {description: Done.}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
    delete:
      operationId: endSession
      summary: End a session. Its key is all the proof needed
      tags: [sessions]
      security: []
      responses:
        "200": {description: It has ended.}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}

  /api/signin:
    get:
      operationId: describeSignIn
      summary: Learn where a page signs in
      description: 501 without --oidc-issuer. 503 if the relay has not been able to read the provider since it started; it waits 3 s for that at most.
      tags: [people]
      security: []
      responses:
        "200":
          description: A public client of OpenID Connect, which uses PKCE.
          content: {application/json: {schema: {$ref: "#/components/schemas/SignIn"}}}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/signout:
    post:
      operationId: signOut
      summary: End one's own sign-in at every relay
      description: |
        The token is an ID token, which may have expired. Relays then refuse every token with its name and `auth_time`. The person's links keep working.
        422 if the token has no `auth_time`. 501 without --oidc-issuer.
      tags: [people]
      parameters:
        - {name: earlier, in: query, description: The `auth_time` of other sign-ins of this person that are to end too., schema: {type: array, maxItems: 8, items: {type: integer}}}
      responses:
        "200":
          description: It is in force on this relay, and on those that answer it. `confirmed` is as for a revocation, and false if it had ended already.
          content: {application/json: {schema: {type: object, required: [confirmed], properties: {confirmed: {type: boolean}, unreached: {type: array, items: {type: string}, description: The relays that did not answer.}}}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/me:
    get:
      operationId: describeHolder
      summary: Learn what the relay makes of a token
      description: A token has 20 KB at most, and a person's name 256 bytes. 403 is for a person with no name, or in no group that has rights.
      tags: [people]
      responses:
        "200":
          description: Its holder.
          content: {application/json: {schema: {$ref: "#/components/schemas/Holder"}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/links:
    post:
      operationId: makeLink
      summary: Make a link to one camera, for a span of time
      description: |
        For a person who has signed in, and is in a group that may share that camera. The body has 4 KB at most, and a link lasts 30 days at most.
        409 if the person has 200 links that have not expired. 501 without --share. 503 if the store has not confirmed it within 3.5 s,
        or the relay is already serving 8 requests that make or list links or search downloads.
      tags: [people]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/LinkTerms"}}}
      responses:
        "201":
          description: The store has it. Its `token` is shown to relays as any token is, and is never given again.
          content: {application/json: {schema: {$ref: "#/components/schemas/SharedLink"}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: listLinks
      summary: List a person's links that have not expired
      description: It has the same limits on time and on requests at once as making one.
      tags: [people]
      parameters:
        - {name: maker, in: query, description: "For operators: another person's name.", schema: {type: string}}
      responses:
        "200":
          description: The first to expire comes first.
          content:
            application/json:
              schema:
                type: object
                required: [links]
                properties:
                  links: {type: array, items: {$ref: "#/components/schemas/SharedLink"}}
                  unreadable: {type: array, items: {type: string}, description: "The IDs of those that this relay cannot read. They can be revoked."}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/links/{id}:
    delete:
      operationId: revokeLink
      summary: Revoke a link
      description: For its maker, and operators; anybody else who has signed in gets 404. After a 503, which comes within 3.5 s, it may be revoked or not, so ask again.
      tags: [people]
      parameters:
        - {name: id, in: path, required: true, schema: {type: string, pattern: "^[0-9a-f]{32}$"}}
      responses:
        "200":
          description: The store has the revocation. Within 5 s the link opens nothing on any relay.
          content: {application/json: {schema: {$ref: "#/components/schemas/SharedLink"}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/directions/{camera}:
    parameters: [{$ref: "#/components/parameters/camera"}]
    post:
      operationId: direct
      summary: Send the pilot a pointer or a message
      description: |
        It needs the right to direct that camera. The body has 128 KB at most. The answer comes once a phone has shown it, and within about 4 s.
        429 past 3 a second from one token, after 15, or past the relay's limit for all.
      tags: [inspecting]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Direction"}}}
      responses:
        "200":
          description: How far it has got. Unless it was shown, it may be sent again, to any relay, with the same `id` and `sent`.
          content: {application/json: {schema: {$ref: "#/components/schemas/DirectionReceipt"}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: findPilots
      summary: Learn who has the pilot's page open, and what each has been shown
      description: It needs the same right, has a rate of its own with the same limits, and takes a second at most.
      tags: [inspecting]
      responses:
        "200":
          description: Each connection, and so as a rule each phone twice.
          content: {application/json: {schema: {$ref: "#/components/schemas/Pilots"}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/pilot/{camera}:
    parameters: [{$ref: "#/components/parameters/camera"}]
    get:
      operationId: takeDirections
      summary: Be sent a camera's directions, on a WebSocket
      description: directing.md has the messages. A relay takes 8 of these for a token, 16 for a camera and 2,000 in all.
      tags: [inspecting]
      responses:
        "101": {description: The first message says whether it was admitted.}
        4XX: {$ref: "#/components/responses/Refused"}
  /api/findings/{camera}:
    parameters: [{$ref: "#/components/parameters/camera"}]
    post:
      operationId: keepFinding
      summary: Keep a finding
      description: |
        It needs the right to that camera's findings, and a frame of the time whose recordings the token opens. 413 past 8 KB or 8 MB. The upload may take 5 minutes.
        After a 503, or no answer, it may be kept or not: send the same again, to any relay, and it is kept once. 409 if just that one has been withdrawn.
        All the routes of findings give 501 without --share, and 429 past the limits in findings.md.
      tags: [inspecting]
      requestBody:
        required: true
        content:
          multipart/form-data:
            schema:
              type: object
              required: [finding, picture]
              properties:
                finding: {$ref: "#/components/schemas/FindingDraft"}
                picture: {type: string, format: binary, description: "A JPEG file, with no side over 8,192 pixels."}
      responses:
        "201":
          description: The store has it, and its picture.
          content: {application/json: {schema: {$ref: "#/components/schemas/Finding"}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: listFindings
      summary: List a camera's findings
      description: One answer has 500 at most, and takes 15 s at most. It has only those of the time whose recordings the token opens.
      tags: [inspecting]
      parameters: [{$ref: "#/components/parameters/firstFrame"}, {$ref: "#/components/parameters/lastFrame"}, {$ref: "#/components/parameters/after"}]
      responses:
        "200":
          description: In the order of their frames.
          content: {application/json: {schema: {$ref: "#/components/schemas/Findings"}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/findings/{camera}/upload:
    parameters: [{$ref: "#/components/parameters/camera"}]
    get:
      operationId: uploadFinding
      summary: Keep a finding, on a WebSocket
      description: Each part is acknowledged, so that the sender can pace it. findings.md has the messages.
      tags: [inspecting]
      responses:
        "101": {description: The first message says whether it was admitted.}
        4XX: {$ref: "#/components/responses/Refused"}
  /api/findings/{camera}/report:
    parameters: [{$ref: "#/components/parameters/camera"}]
    get:
      operationId: downloadReport
      summary: Download findings as one file, with their clips and checksums
      description: 404 if there is none, and 422 past 500. It is made as it is sent, so if the store fails meanwhile, the connection is broken off.
      tags: [inspecting]
      parameters: [{$ref: "#/components/parameters/firstFrame"}, {$ref: "#/components/parameters/lastFrame"}]
      responses:
        "200":
          description: A ZIP file, as findings.md describes it.
          content: {application/zip: {}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/findings/{camera}/{id}:
    parameters: [{$ref: "#/components/parameters/camera"}, {$ref: "#/components/parameters/finding"}]
    delete:
      operationId: withdrawFinding
      summary: Withdraw a finding
      description: For its author, and operators who have the right to findings. After a 503 it may be withdrawn or not, so ask again.
      tags: [inspecting]
      responses:
        "200":
          description: It is in no later list or report. The store keeps it.
          content: {application/json: {schema: {type: object, required: [withdrawn], properties: {withdrawn: {type: string}}}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/findings/{camera}/{id}/picture:
    parameters: [{$ref: "#/components/parameters/camera"}, {$ref: "#/components/parameters/finding"}]
    get:
      operationId: getFindingPicture
      summary: Fetch a finding's frame
      description: 502 if the store's copy is missing or damaged.
      tags: [inspecting]
      responses:
        "200":
          description: It has no ring drawn on it.
          content: {image/jpeg: {}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/recordings/{camera}/latest:
    parameters: [{$ref: "#/components/parameters/camera"}]
    get:
      operationId: isRecording
      summary: Learn whether a camera is being recorded
      description: The answer may be 15 s old. 403 unless the token opens the recordings of the present. A relay asks its store about 8 cameras at once.
      tags: [cameras]
      responses:
        "200":
          description: Whether the store has video of the last minute.
          content:
            application/json:
              schema:
                type: object
                required: [recording]
                properties:
                  recording: {type: boolean}
                  stored_until: {type: string, format: date-time}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/downloads:
    get:
      operationId: searchDownloads
      summary: Learn who downloaded which recording
      description: One answer searches 1,000 records, and takes 20 s at most. 501 without --share.
      tags: [operators]
      parameters:
        - {name: name, in: query, description: Part of it., schema: {type: string}}
        - {name: camera, in: query, description: Part of it., schema: {type: string}}
        - {name: from, in: query, description: "Of the download, as in RFC 3339 or in Unix milliseconds. The default is an hour before `to`.", schema: {type: string}}
        - {name: to, in: query, description: The default is now., schema: {type: string}}
        - {name: after, in: query, description: "An earlier answer's `next`.", schema: {type: string}}
      responses:
        "200":
          description: The latest first.
          content: {application/json: {schema: {$ref: "#/components/schemas/Downloads"}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/relays:
    get:
      operationId: listRelays
      summary: All the relays that this one knows of, even those that are down
      tags: [cameras]
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/RelayList"}}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/cameras:
    get:
      operationId: listCameras
      summary: The live cameras that the token may watch, by name
      tags: [cameras]
      parameters:
        - $ref: "#/components/parameters/find"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/after"
        - {name: also, in: query, description: Cameras to list regardless., schema: {type: array, items: {type: string}}}
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/CameraList"}}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/still/{camera}:
    parameters: [{$ref: "#/components/parameters/camera"}]
    get:
      operationId: getStill
      summary: One frame at the source's size, by default the newest
      description: It is 410 if the frame is over a minute old, or was never sent. HEAD has the camera make the still and keep it, to be fetched later with `Range` and `If-Range`.
      tags: [cameras]
      parameters:
        - {name: run, in: query, schema: {type: integer, format: int64}}
        - {name: timestamp, in: query, schema: {type: integer, format: int64}}
        - {name: quality, in: query, description: "best: the finest, however long it takes. preview: the next keyframe of the lowest layer.", schema: {type: string, enum: [best, preview]}}
        - {name: exact, in: query, description: 409 in place of another frame., schema: {type: integer, enum: [1]}}
        - {name: session, in: query, description: The key of a session whose video the transfer is to spare., schema: {type: string}}
        - $ref: "#/components/parameters/range"
        - $ref: "#/components/parameters/ifRange"
      responses:
        "200": {$ref: "#/components/responses/Still"}
        "206": {$ref: "#/components/responses/Still"}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
    put:
      operationId: uploadStill
      summary: A publisher's answer to a relay that has asked for a still, as protocol.md describes
      tags: [sessions]
      requestBody:
        content: {image/jpeg: {}}
      responses:
        2XX: {description: It was taken.}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/recordings:
    get:
      operationId: listRecordedCameras
      summary: The cameras in the store of which the token opens some recording
      description: This and the paths under it are 501 on a relay with no --store.
      tags: [cameras]
      parameters: [{$ref: "#/components/parameters/find"}, {$ref: "#/components/parameters/limit"}, {$ref: "#/components/parameters/after"}]
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/RecordedCameras"}}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/recordings/{camera}:
    get:
      operationId: getRecording
      summary: Every instant of a time, as recorded, a hole or not known
      tags: [cameras]
      parameters:
        - $ref: "#/components/parameters/camera"
        - {name: from, in: query, schema: {type: string, format: date-time}}
        - {name: to, in: query, schema: {type: string, format: date-time}}
      responses:
        "200": {description: The account., content: {application/json: {schema: {$ref: "#/components/schemas/Recording"}}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/recordings/{camera}/clip:
    get:
      operationId: getClip
      summary: A clip of a recording
      description: It is 403 if the token opens none of that time, 404 if all of it is a known hole, and 409 with `next` or `takes` if it cannot be one file.
      tags: [cameras]
      parameters:
        - $ref: "#/components/parameters/camera"
        - {name: from, in: query, required: true, schema: {type: string, format: date-time}}
        - {name: to, in: query, required: true, schema: {type: string, format: date-time}}
        - {name: part, in: query, description: As much as can be one file., schema: {type: integer, enum: [1]}}
        - {name: take, in: query, schema: {type: string}}
        - $ref: "#/components/parameters/range"
        - $ref: "#/components/parameters/ifRange"
      responses:
        "200": {$ref: "#/components/responses/Clip"}
        "206": {$ref: "#/components/responses/Clip"}
        "416": {description: The Range is not in the file.}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}

  /api/cluster:
    get:
      operationId: getCluster
      summary: Relays, cameras, links and the viewers who are worst off, up to a second ago
      tags: [operators]
      parameters:
        - $ref: "#/components/parameters/most"
        - $ref: "#/components/parameters/relays"
        - $ref: "#/components/parameters/after"
        - {name: cameras, in: query, description: "Only so many of the most watched, and of the most delayed.", schema: {type: integer, minimum: 0}}
      responses:
        "200": {description: The view., content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/viewers:
    get:
      operationId: listViewers
      summary: Those who are watching now, the worst off first
      tags: [operators]
      parameters:
        - $ref: "#/components/parameters/partOfName"
        - $ref: "#/components/parameters/partOfCamera"
        - $ref: "#/components/parameters/most"
        - $ref: "#/components/parameters/relays"
        - $ref: "#/components/parameters/after"
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/ViewerList"}}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/viewer:
    get:
      operationId: getViewer
      summary: One open session, with each second of its last two minutes
      tags: [operators]
      parameters:
        - $ref: "#/components/parameters/relay"
        - {name: session, in: query, required: true, schema: {type: integer, format: int64}}
      responses:
        "200": {description: The viewer., content: {application/json: {schema: {$ref: "#/components/schemas/Viewer"}}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/viewings:
    get:
      operationId: listViewings
      summary: What each viewer was sent and why, across failovers, the latest first
      description: It is 422 if that is more than one answer can hold.
      tags: [operators]
      parameters:
        - $ref: "#/components/parameters/partOfName"
        - $ref: "#/components/parameters/partOfCamera"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/most"
        - {name: id, in: query, description: "Only this viewing, with its periods.", schema: {type: string}}
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/History"}}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/viewings.csv:
    get:
      operationId: exportViewings
      summary: A row for each viewing, as history.md describes
      tags: [operators]
      parameters:
        - $ref: "#/components/parameters/partOfName"
        - $ref: "#/components/parameters/partOfCamera"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
      responses:
        "200": {description: The file., content: {text/csv: {}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/relay:
    delete:
      operationId: removeRelay
      summary: Remove a dead relay from the cluster
      description: It is 409 if that relay is still heard from.
      tags: [operators]
      parameters: [{$ref: "#/components/parameters/relay"}]
      responses:
        "200": {description: It is removed., content: {application/json: {schema: {$ref: "#/components/schemas/Removal"}}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
  /api/revocations:
    post:
      operationId: revoke
      summary: Revoke one token, name or stream key
      description: It is 501 on a relay with no --state-dir, and 507 if the list is full.
      tags: [operators]
      parameters:
        - {name: valid_at, in: query, description: "The edges where the token is valid, and an empty one for the cluster. Without it, every edge must confirm.", schema: {type: array, items: {type: string}}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
      responses:
        "200": {description: It is in force on this relay. See whether it is confirmed., content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}
    get:
      operationId: listRevocations
      summary: Every revocation, or for a gateway's token those of stream keys
      tags: [operators]
      parameters:
        - {name: have, in: query, description: The digest of the list that you have., schema: {type: string}}
        - {name: brief, in: query, description: Leave the list out., schema: {type: boolean}}
        - {name: kind, in: query, description: "Only these. A publisher's token is shown them even once it has expired.", schema: {type: string, enum: [stream_key]}}
        - {name: gateway, in: query, description: "A gateway's report for /api/cluster, as JSON of at most 2,048 bytes. It is ignored if it is bad, or the token may not publish.", schema: {type: string}}
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/RevocationList"}}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}

  /api/revocations/check:
    get:
      operationId: checkRevocation
      summary: Whether a revocation is confirmed by now
      description: It revokes nothing more. It is 404 if this relay has no such revocation.
      tags: [operators]
      parameters:
        - {name: kind, in: query, required: true, schema: {type: string, enum: [token, name, stream_key]}}
        - {name: id, in: query, required: true, description: As in the receipt's entry., schema: {type: string}}
        - {name: valid_at, in: query, description: As for revoking., schema: {type: array, items: {type: string}}}
      responses:
        "200": {description: A new receipt., content: {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}}
        4XX: {$ref: "#/components/responses/Refused"}
        5XX: {$ref: "#/components/responses/Unavailable"}

  /api/proof:
    get:
      operationId: challenge
      summary: Have a relay prove itself over plain HTTP, as protocol.md describes
      tags: [health]
      security: []
      parameters:
        - {name: challenge, in: query, schema: {type: string}}
        - {name: own_key, in: query, description: Has a relay with no secret sign with a key of its own., schema: {type: integer, enum: [1]}}
        - {name: next, in: query, description: "A page's next challenge, which asks for marks.", schema: {type: string}}
        - {name: origin, in: query, description: The address that the page has dialled., schema: {type: string}}
      responses:
        "200": {description: The proof., content: {application/json: {schema: {$ref: "#/components/schemas/Proof"}}}}
  /healthz:
    get:
      operationId: getHealth
      summary: Whether the relay runs, and no loop is stuck
      tags: [health]
      security: []
      responses:
        "200": {description: It does., content: {application/json: {schema: {type: object}}}}
        "503": {$ref: "#/components/responses/Unavailable"}
  /readyz:
    get:
      operationId: getReadiness
      summary: Whether it takes new sessions
      tags: [health]
      security: []
      responses:
        "200": {description: It does., content: {application/json: {schema: {type: object}}}}
        "503": {$ref: "#/components/responses/Unavailable"}

webhooks:
  camera:
    post:
      operationId: cameraChanged
      summary: A camera is up, late, down or not known
      description: Sent to --webhook, signed as Standard Webhooks says, and retried for 24 hours.
      tags: [operators]
      security: []
      parameters:
        - {name: webhook-id, in: header, required: true, description: The same from any relay. Ignore one that you have handled., schema: {type: string}}
        - {name: webhook-timestamp, in: header, required: true, description: "Of this attempt, in Unix seconds.", schema: {type: integer, format: int64}}
        - {name: webhook-signature, in: header, required: true, schema: {type: string}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CameraEvent"}}}
      responses:
        2XX: {description: It is not sent again.}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer, bearerFormat: JWT}
    query: {type: apiKey, in: query, name: token, description: The same token.}

  parameters:
    camera: {name: camera, in: path, required: true, schema: {$ref: "#/components/schemas/CameraName"}}
    insist: {name: insist, in: query, description: Do not redirect., schema: {type: integer, enum: [1]}}
    steered: {name: steered, in: query, description: "The client speaks protocol.md, which has further parameters. A redirect is then 421.", schema: {type: integer, enum: [1]}}
    viewing: {name: viewing, in: query, description: "A random name for all of one player's sessions, which makes them one row of the history.", schema: {type: string, pattern: '^[A-Za-z0-9][\w-]{0,63}$'}}
    finding: {name: id, in: path, required: true, schema: {type: string}}
    firstFrame: {name: from, in: query, description: "As in RFC 3339. Without it, from the first.", schema: {type: string}}
    lastFrame: {name: to, in: query, description: "Likewise, and included.", schema: {type: string}}
    find: {name: find, in: query, description: Part of a name., schema: {type: string}}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 0}}
    after: {name: after, in: query, description: The last answer's `next`., schema: {type: string}}
    most: {name: limit, in: query, description: How many viewers or viewings., schema: {type: integer, minimum: 0, maximum: 1000, default: 20}}
    relay: {name: relay, in: query, required: true, description: Its address., schema: {type: string}}
    relays: {name: relays, in: query, description: "Ask only so many relays, by address.", schema: {type: integer, minimum: 1}}
    partOfName: {name: name, in: query, description: Part of the name in a viewer's token., schema: {type: string}}
    partOfCamera: {name: camera, in: query, description: Part of a camera's name., schema: {type: string}}
    from: {name: from, in: query, description: "As in RFC 3339, or Unix milliseconds. The default is an hour before `to`.", schema: {type: string}}
    to: {name: to, in: query, description: Likewise. The default is now., schema: {type: string}}
    range: {name: Range, in: header, schema: {type: string}, example: bytes=7000-}
    ifRange: {name: If-Range, in: header, description: The ETag of the part that you have., schema: {type: string}}

  requestBodies:
    Offer:
      required: true
      description: At most 64 KB.
      content: {application/sdp: {schema: {type: string}}}

  responses:
    Answer:
      description: The answer, with every candidate in it.
      headers:
        Location: {required: true, description: The session., schema: {type: string}}
        Steadycast-Relay: {required: true, description: The relay's --url., schema: {type: string}}
      content: {application/sdp: {schema: {type: string}}}
    Elsewhere:
      description: Another relay has the camera, or more room.
      headers:
        Location: {required: true, schema: {type: string}}
    Refused:
      description: The request is bad, or the token is missing or bad (401), is not for this (403), or has all its sessions (429).
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Unavailable:
      description: This relay cannot do it, or the answer is not known. After a 503, try again, or ask another.
      headers:
        Retry-After: {schema: {type: integer}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Still:
      description: The picture. It is a keyframe, and no JPEG, if the publisher keeps no stills.
      headers:
        ETag: {required: true, schema: {type: string}}
        Steadycast-Still:
          required: true
          description: JSON, as StillDescription.
          schema: {type: string}
      content: {image/jpeg: {}, image/webp: {}, video/h264: {}}
    Clip:
      description: The clip.
      headers:
        ETag: {required: true, schema: {type: string}}
        Steadycast-Start: {required: true, description: Its first frame., schema: {type: string, format: date-time}}
        Steadycast-End: {required: true, schema: {type: string, format: date-time}}
        Steadycast-Frame: {required: true, description: "The frame that shows at `from`, or else the first after it.", schema: {type: string, format: date-time}}
        Steadycast-Basis: {required: true, schema: {$ref: "#/components/schemas/Basis"}}
        Steadycast-Holes: {required: true, description: How many holes and unknown times lie within it., schema: {type: integer}}
        Steadycast-Estimated: {description: "Its times are only estimates, as they are unless the basis is `capture`.", schema: {type: boolean}}
        Steadycast-Filmed-By: {description: "When the last of its frames reached the agent, if that is stored.", schema: {type: string, format: date-time}}
        Steadycast-Frame-Filmed-By: {description: The same for the frame of `Steadycast-Frame`., schema: {type: string, format: date-time}}
        Steadycast-Late-Ms: {description: The `late_ms` of the pieces that it is cut from., schema: {type: integer}}
        Steadycast-Sha256: {required: true, description: Of the whole file., schema: {type: string}}
        Steadycast-Next: {description: The `from` of the next part., schema: {type: string, format: date-time}}
      content: {video/mp4: {}}

  schemas:
    SignIn:
      type: object
      required: [issuer, client_id, scope, authorization_endpoint, token_endpoint]
      properties:
        issuer: {type: string}
        client_id: {type: string}
        scope: {type: string}
        authorization_endpoint: {type: string}
        token_endpoint: {type: string}
        revocation_endpoint: {type: string}
        cluster: {type: string, description: "The same at all relays with one secret, issuer and client ID. The pages name their cookie by it."}
    Holder:
      type: object
      required: [name, id, now]
      properties:
        name: {type: string, description: By which the holder is listed and revoked.}
        id: {type: string, description: The token's. All the tokens of one sign-in have the same.}
        expires: {type: string, format: date-time}
        groups: {type: array, items: {type: string}, description: Those of a person that have rights here.}
        watch: {type: array, items: {type: string}}
        publish: {type: array, items: {type: string}}
        operate: {type: boolean}
        direct: {type: array, items: {type: string}}
        pilot: {type: array, items: {type: string}}
        findings: {type: array, items: {type: string}}
        share: {type: array, items: {type: string}, description: The cameras for which a person may make links.}
        link: {$ref: "#/components/schemas/SharedLink"}
        now: {type: string, format: date-time, description: By the relay's clock.}
    Direction:
      type: object
      description: It needs a text, a pointer, or both.
      properties:
        id: {type: string, pattern: '^[\w-]{8,40}$', description: "Choose it at random. A phone shows each once."}
        sent: {type: string, format: date-time, description: "When it was first sent, by a relay's clock. The default is now."}
        text: {type: string, maxLength: 200, description: One line.}
        pointer:
          type: object
          required: [jpeg, x, y]
          properties:
            jpeg: {type: string, format: byte, description: "The frame, with no side over 1,920 pixels."}
            x: {type: number, minimum: 0, maximum: 1}
            y: {type: number, minimum: 0, maximum: 1}
            age_ms: {type: integer, minimum: 0, description: "How old the frame was when this was sent, at least."}
    DirectionReceipt:
      type: object
      required: [id, state]
      properties:
        id: {type: string}
        state:
          type: string
          enum: [shown, received, unconfirmed, unreached, no_pilot]
          description: |
            `received`: a phone has it, and has not had it on its screen. `unconfirmed`: it was handed on, and may yet be shown.
            `unreached`: no phone was found, and some relay did not answer. `no_pilot`: no relay has a phone for the camera.
        pilot: {type: string, description: Who has received it or been shown it.}
    Pilots:
      type: object
      required: [pilots, complete, now]
      properties:
        pilots:
          type: array
          items:
            type: object
            required: [name, visible]
            properties:
              name: {type: string}
              visible: {type: boolean, description: The page is on the screen.}
              standby: {type: boolean, description: The phone prefers its other connection.}
              held: {type: array, items: {type: string}, description: The IDs of its last 20 directions.}
              shown: {type: array, items: {type: string}, description: Those of them that have been on its screen.}
        complete: {type: boolean, description: Every relay has answered.}
        now: {type: string, format: date-time}
    FindingDraft:
      type: object
      required: [ring, time]
      properties: &draft
        note: {type: string, maxLength: 500, description: One line.}
        ring:
          type: object
          description: Its middle, across and down.
          required: [x, y]
          properties:
            x: {type: number, minimum: 0, maximum: 1}
            y: {type: number, minimum: 0, maximum: 1}
        time: {type: string, format: date-time, description: The frame's.}
        basis: {type: string, enum: [capture, arrival, recorded], description: The default is arrival.}
        dated_by: {type: string, enum: [camera, recording, viewer], description: "Whose clock the time is by. The default is viewer."}
        filmed_by: {type: string, format: date-time}
        take: {type: string, description: Of the recording that it was marked in.}
        of: {type: string, enum: [source, layer, recording, screen], description: What the picture was made of. The default is screen.}
        position:
          type: object
          required: [values]
          properties:
            values: {type: object, description: "The frame's telemetry: numbers, strings and booleans, in 4 KB at most."}
            age_ms: {type: integer, minimum: 0}
            by_arrival: {type: boolean}
        nonce: {type: string, maxLength: 40, description: Sets it apart from an earlier one that is the same in all else.}
    Finding:
      type: object
      required: [id, version, camera, author, note, ring, time, basis, dated_by, of, estimated, picture]
      properties:
        <<: *draft
        id: {type: string}
        version: {type: integer}
        camera: {type: string}
        author: {type: string, description: The name in the token that kept it.}
        estimated: {type: boolean, description: The time is not proved to be that of capture.}
        picture:
          type: object
          properties:
            sha256: {type: string}
            bytes: {type: integer}
            width: {type: integer}
            height: {type: integer}
    Findings:
      type: object
      required: [findings]
      properties:
        findings: {type: array, items: {$ref: "#/components/schemas/Finding"}}
        unreadable: {type: array, items: {type: string}, description: "The IDs of those that the store cannot read, or that are damaged or of a later release."}
        next: {type: string, description: Give it as `after` to go on.}
    LinkTerms:
      type: object
      required: [camera, label, to]
      properties:
        camera: {$ref: "#/components/schemas/CameraName"}
        label: {type: string, minLength: 1, maxLength: 80, description: "Whom it is for, in one line."}
        from: {type: string, format: date-time, description: The start of the span. The default is now.}
        to: {type: string, format: date-time, description: The camera may be watched live until then.}
        recordings: {type: boolean, description: The span's recordings may be opened too.}
        findings: {type: boolean, description: And its findings may be seen.}
        expires: {type: string, format: date-time, description: "Until when they may be. The default is `to`."}
    SharedLink:
      type: object
      required: [id, camera, label, from, to, recordings, expires, maker, revoked]
      properties:
        id: {type: string, description: "By which it is revoked, and its `token_id` in logs and the history."}
        camera: {$ref: "#/components/schemas/CameraName"}
        label: {type: string}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        recordings: {type: boolean}
        expires: {type: string, format: date-time}
        findings: {type: boolean}
        maker: {type: string}
        revoked: {type: boolean, description: "Itself, or with its maker."}
        token: {type: string}
    Downloads:
      type: object
      required: [downloads]
      properties:
        downloads: {type: array, items: {$ref: "#/components/schemas/Download"}}
        next: {type: string, description: "There may be more, even if this answer has none."}
        unreadable: {type: integer, description: "Records that may match, and that the store cannot read, or that are damaged or of a later release."}
        unreadable_keys: {type: array, items: {type: string}, description: "Their keys, under `steadycast.shared/downloads/v1/`."}
    Download:
      type: object
      description: A clip that a relay agreed to send, whether to be played or saved.
      required: [at, name, token_id, address, relay, camera, from, to, bytes, sha256]
      properties:
        at: {type: string, format: date-time}
        name: {type: string}
        token_id: {type: string}
        address: {type: string}
        relay: {type: string}
        camera: {type: string}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        bytes: {type: integer, description: "Of the whole clip, though a range of it may have been asked for."}
        sha256: {type: string}
    CameraName: {type: string, pattern: '^[\w-]{1,64}$'}
    Basis: {type: string, enum: [capture, arrival, recorded], description: What ages and times are measured from.}
    Layer: {type: integer, minimum: -1, maximum: 2}
    PerLayer: {type: array, items: {type: integer}, minItems: 3, maxItems: 3, description: A count for each layer.}
    UnixMs: {type: integer, format: int64, description: Milliseconds since 1970.}
    CameraEventType: {type: string, enum: [camera.up, camera.late, camera.down, camera.unknown]}
    Problem:
      type: object
      required: [error]
      properties:
        error: {type: string, description: In words that are fit to show.}
        relay: {type: string, description: A better one to ask.}
        retry_after_ms: {type: integer, description: How long a relay that is short of CPU asks to be left alone.}
        next: {type: string, format: date-time, description: Where a clip's second file would have to begin.}
        takes: {type: array, items: {type: string}, description: "A recording's takes, to choose from."}
    RelayList:
      type: object
      required: [relays]
      properties:
        relays: {type: array, items: {type: string}}
        plain_http: {type: boolean, description: "Tokens may go to its http:// addresses."}
    CameraList:
      type: object
      required: [cameras, complete, age_ms]
      properties:
        cameras: {type: array, items: {$ref: "#/components/schemas/ListedCamera"}}
        complete: {type: boolean, description: "Every relay is accounted for. If false, the list may lack any camera."}
        age_ms: {type: integer, description: How old its oldest part may be.}
        next: {type: string, description: Give it as `after` for the next page.}
        unreached: {type: array, items: {type: string}, description: "Relays that are dead, or cut off from this one. Ask them too."}
        knows_all: {type: boolean, description: False if this relay may not know all the others.}
        removed: {type: integer, description: How many relays an operator has removed.}
        also_allowed: {type: array, items: {type: boolean}, description: "For each `also`, whether the token may watch it. Absent if it may watch all."}
        may_watch: {type: boolean, description: False if the token may watch nothing.}
        recordings: {type: boolean, description: The relay has a store.}
        max_delay_ms: {type: integer, description: The relay's --max-delay.}
        upstream: {type: array, items: {type: string}, description: "On an edge, its --upstream. An edge is not trusted, so send no token there on its word."}
        plain_http: {type: boolean}
    ListedCamera:
      type: object
      required: [name, relays, basis]
      properties:
        name: {$ref: "#/components/schemas/CameraName"}
        relays: {type: array, items: {type: string}, description: To try in order.}
        basis: {$ref: "#/components/schemas/Basis"}
        publisher: {type: string, description: The name in its token.}
        contested: {type: boolean, description: A second publisher is known to be sending under this name.}
        contested_unknown: {type: boolean, description: "None is known to be, but a relay or an edge that could have one is silent, or the relays are still finding out. If both are absent, there is none."}
        rival: {type: string, description: The name in that one's token.}
        resting: {type: boolean, description: It sends no video until somebody watches.}
    StillDescription:
      type: object
      required: [run, timestamp, exact, offset_ms, time, basis, of, type, width, height, size, sha256]
      properties:
        run: {type: integer, format: int64}
        timestamp: {type: integer, format: int64}
        exact: {type: boolean, description: It is the frame that was asked for.}
        telemetry:
          type: object
          description: Where the camera was, if that is known.
          required: [values, age_ms, stale]
          properties:
            values: {type: object, additionalProperties: true, description: "Numbers, strings and booleans."}
            age_ms: {type: integer, description: How long before the frame they were measured.}
            stale: {type: boolean}
            by_arrival: {type: boolean, description: Some were matched with the frame only by when they came.}
        offset_ms: {type: integer, description: "How much later it is, if not."}
        age_ms: {type: integer, description: "How old the frame was when the camera's relay began to answer."}
        time: {type: string, format: date-time}
        basis: {$ref: "#/components/schemas/Basis"}
        estimated: {type: boolean, description: "`time` is only an estimate, as it is unless the basis is `capture`."}
        filmed_by: {type: string, format: date-time, description: "By then the frame had reached the camera's agent, or for a keyframe the relay."}
        of: {type: string, description: What it was made of.}
        type: {type: string}
        width: {type: integer}
        height: {type: integer}
        rotation: {type: integer, enum: [90, 180, 270], description: By how many degrees clockwise those pixels must be turned to be upright.}
        size: {type: integer, description: In bytes.}
        sha256: {type: string}
    RecordedCameras:
      type: object
      required: [cameras]
      properties:
        cameras: {type: array, items: {$ref: "#/components/schemas/CameraName"}}
        next: {type: string}
    Recording:
      type: object
      required: [camera, from, to, spans, holes, unknown]
      properties:
        camera: {$ref: "#/components/schemas/CameraName"}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        spans: {type: array, items: {$ref: "#/components/schemas/RecordedSpan"}}
        holes: {type: array, items: {$ref: "#/components/schemas/Hole"}}
        unknown: {type: array, items: {$ref: "#/components/schemas/Hole"}}
        take_holes: {type: array, items: {$ref: "#/components/schemas/Hole"}, description: "The times that one take lacks, and another has."}
        next: {type: string, format: date-time, description: Ask again from here.}
        limited: {type: string, description: "Which time the token opens, in words, unless it opens all."}
        silences: {type: array, items: {$ref: "#/components/schemas/Silence"}}
    Silence:
      type: object
      description: A period in which no frame reached the agent. Its times are of arrival.
      required: [from, to]
      properties:
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        take: {type: string, description: "It is true of that take alone, since another has frames of its time."}
    RecordedSpan:
      type: object
      required: [from, to, codec, basis, reencoded, take, late_ms, bytes]
      properties:
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        codec: {type: string}
        width: {type: integer}
        height: {type: integer}
        basis: {$ref: "#/components/schemas/Basis"}
        reencoded: {type: boolean, description: "It is the agent's top layer, and not the source's own video."}
        take: {type: string}
        late_ms: {type: integer, description: The longest after its stated time that a frame reached the agent.}
        estimated: {type: boolean, description: "Its times are only estimates, as they are unless the basis is `capture`."}
        filmed_by: {type: string, format: date-time, description: All its frames had reached the agent by then. It is left out if arrivals were not stored.}
        silences_over_ms: {type: integer, description: Each of its silences that is longer than this is listed.}
        bytes: {type: integer, format: int64}
        unchecked: {type: boolean, description: "Its agent or gateway is yet to read its pictures, so it may have damage that no hole tells of."}
    Hole:
      type: object
      required: [from, to]
      properties:
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        cause: {type: string}
        why: {type: string}
        empty: {type: boolean, description: "It is a `loss` or a `doubt` that has no frames, as no other hole has."}
        take: {type: string, description: "It is true of that take alone, since another has frames of its time."}
        withheld: {type: boolean, description: It is unknown only because the token does not open that time.}
    Cluster:
      type: object
      required: [complete, knows_all, relays, cameras, uplinks, worst, total]
      properties:
        complete: {type: boolean, description: "False if it may lack some, as the next fields say."}
        knows_all: {type: boolean, description: False if the relay that was asked may not know of all the others.}
        unreached: {type: array, items: {type: string}, description: "The relays that did not answer, and may be running."}
        relays: {type: array, items: {$ref: "#/components/schemas/Relay"}}
        retired: {type: array, items: {type: string}, description: "The members that have shut down, are not in `relays`, and have yet to be removed. Only the first page has them."}
        zones: {type: array, items: {$ref: "#/components/schemas/Zone"}}
        edges: {type: array, items: {$ref: "#/components/schemas/EdgeRelay"}}
        gateways: {type: array, items: {$ref: "#/components/schemas/Gateway"}}
        cameras: {type: array, items: {$ref: "#/components/schemas/Camera"}}
        uplinks: {type: array, items: {$ref: "#/components/schemas/Uplink"}}
        links: {type: array, items: {$ref: "#/components/schemas/Link"}}
        worst: {type: array, items: {$ref: "#/components/schemas/Viewer"}}
        total: {type: integer, description: Of the viewers that `worst` was cut from.}
        omitted: {$ref: "#/components/schemas/Omitted"}
        fleet: {$ref: "#/components/schemas/Fleet"}
        next: {type: string, description: Give it as `after` for the next page.}
    Omitted:
      type: object
      required: [cameras, viewers]
      properties:
        cameras: {type: integer, description: How many `cameras=` left out.}
        viewers: {$ref: "#/components/schemas/PerLayer"}
    Fleet:
      type: object
      required: [relays, ready, viewers, cameras]
      properties:
        relays: {type: integer, description: "In the whole cluster, if the rest is of one page."}
        ready: {type: integer}
        viewers: {type: integer}
        cameras: {type: integer}
    Relay:
      type: object
      required: [address, ready, draining, isolated, capacity, viewers, standbys, room, cameras, loops, busy, lag_ms, skew_ms]
      properties:
        address: {type: string}
        zone: {type: string}
        ready: {type: boolean}
        draining: {type: boolean}
        isolated: {type: boolean, description: "It knows of others, and hears none."}
        cut_off: {type: boolean, description: It can reach no other.}
        capacity: {type: integer}
        weight: {type: integer, description: Its share of its region's cameras.}
        viewers: {type: integer}
        standbys: {type: integer}
        room: {type: integer, description: How many more viewers it welcomes.}
        short_of_cpu: {type: boolean}
        health: {$ref: "#/components/schemas/Health"}
        cpu_used: {type: number, description: How many cores its video takes.}
        cpu_limit: {type: number, description: How many cores its video may take.}
        cameras: {type: integer}
        loops: {type: integer}
        busy: {type: number, description: Its busiest loop's share of a core.}
        lag_ms: {type: number}
        skew_ms: {type: number, description: How far its clock is known to be ahead.}
        error: {type: string, description: Why it gave no report. Its figures then mean nothing.}
        retired: {type: boolean, description: "It said goodbye, and refuses connections."}
    Health:
      type: object
      description: A relay's word on its health. It is present only while some relay of its region has or suspects trouble.
      required: [steady_ms, spare]
      properties:
        suspects: {type: string, enum: [packet_loss, flapping, cpu, egress, load], description: Trouble that may be its own.}
        impaired: {type: string, enum: [packet_loss, flapping, cpu], description: Trouble that its peers' reports have shown to be its own.}
        viewers: {$ref: "#/components/schemas/NetworkTally"}
        cameras: {$ref: "#/components/schemas/NetworkTally"}
        peers_lossy: {type: boolean, description: Its paths to all the relays that it listens for lose or delay packets.}
        steady_ms: {type: integer, format: int64, description: For how long it has run without a stall or an outage.}
        spare: {type: integer, description: How many viewers it can take from an impaired relay.}
    NetworkTally:
      type: object
      description: Its clients' networks, each counted once in every half second of the last eight.
      required: [networks, lossy]
      properties:
        networks: {type: integer}
        lossy: {type: integer}
    Zone:
      type: object
      required: [name, relays, ready, seats, viewers, cameras, unseated]
      properties:
        name: {type: string}
        relays: {type: integer}
        ready: {type: integer}
        seats: {type: integer}
        viewers: {type: integer}
        cameras: {type: integer}
        falls_back_on: {type: array, items: {type: string}}
        unseated: {type: integer, description: How many of its viewers would find no seat if it failed.}
        cpu_used: {type: number, description: How many cores its video takes.}
        cpu_limit: {type: number, description: How many cores video may take on its relays that are ready.}
        cores_short: {type: number, description: "How many more cores the zones that it falls back on would need if it failed. It is 0 unless all their relays report their CPU."}
    Gateway:
      type: object
      description: By its own last report.
      required: [name, state, version, cores, room, pilots, decoders, cut_off, draining, processes, heard_ms]
      properties:
        name: {type: string}
        holder: {type: string, description: "The name in its token, or else one that is made from what that may publish."}
        zone: {type: string}
        state: {type: string, description: "`ready`, `full`, `cut_off`, `draining`, `stopped` or `silent`."}
        version: {type: string}
        cores: {type: number, description: That it plans to use.}
        room: {type: number, description: "Of those, how many are not promised."}
        pilots: {type: integer}
        decoders: {type: integer}
        cut_off: {type: integer, description: Pilots whose cameras reach no relay.}
        draining: {type: integer, description: Pilots who are held by a process that takes no new ones.}
        processes: {type: integer}
        heard_ms: {type: integer, description: Ago.}
        recording:
          type: object
          description: Present if it records.
          required: [unsaved_ms, unsent_ms, disk_free]
          properties:
            unsaved_ms: {type: integer, description: For how long some video has waited in memory for the disk.}
            unsent_ms: {type: integer, description: How much of one camera's video the store lacks.}
            lost_ago_ms: {type: integer, description: "Since a frame that came was last not recorded, if any was not."}
            disk_free: {type: number, description: From 0 to 1.}
    EdgeRelay:
      type: object
      required: [name, relay, viewers, capacity, pulled, cameras, forwarded, shedding, rate, heard_ms]
      properties:
        name: {type: string, description: The edge's.}
        relay: {type: string, description: "Empty, and the figures zero, if no relay that answered has the edge's last report."}
        viewers: {type: integer}
        capacity: {type: integer}
        pulled: {type: integer, description: Cameras that it takes from the cluster.}
        cameras: {type: integer, description: That publish to it.}
        forwarded: {type: integer, description: "Of those, how many it sends to the cluster."}
        shedding: {type: integer}
        rate: {type: integer, format: int64, description: To the cluster.}
        heard_ms: {type: integer, description: Ago.}
        expires: {type: string, format: date-time, description: Its token.}
    Camera:
      type: object
      required: [name, relay, copies, ladder, viewers, basis, age_ms, late]
      properties:
        name: {$ref: "#/components/schemas/CameraName"}
        relay: {type: string, description: Where it publishes. Empty if on none that reported.}
        copies: {type: array, items: {type: string}, description: The relays that pull it.}
        ladder: {type: array, items: {$ref: "#/components/schemas/Rung"}}
        viewers: {$ref: "#/components/schemas/PerLayer"}
        run: {type: integer, format: int64}
        basis: {$ref: "#/components/schemas/Basis"}
        publisher: {type: string, description: The name in its token.}
        contested: {type: boolean, description: A second publisher is known to be sending under this name.}
        contested_unknown: {type: boolean, description: "None is known to be, but a relay or an edge that could have one is silent, or the relays are still finding out. If both are absent, there is none."}
        rival: {type: string, description: The name in that one's token.}
        resting: {type: boolean, description: It sends no video until somebody watches.}
        age_ms: {type: integer, format: int64, description: How old its pictures are on arrival.}
        late: {type: boolean, description: Too old to be live.}
        source_delay: {$ref: "#/components/schemas/SourceDelay"}
        cause: {type: string}
        remedy: {type: string}
    Rung:
      type: object
      required: [live, rate, doubt, keyframe, interval]
      properties:
        live: {type: boolean, description: The layer can be had.}
        resting: {type: boolean, description: Nobody wants it.}
        withheld: {type: boolean, description: A link between relays has no room for it.}
        earlier: {type: boolean, description: That link comes before the edge's link that it has just crossed.}
        rate: {type: integer, format: int64}
        unused: {type: integer, format: int64, description: "Of that rate, while the scene is still."}
        doubt: {type: number, description: "The rate's standard error, as a share of it."}
        keyframe: {type: integer, description: In bytes.}
        interval: {type: integer, format: int64, description: Nanoseconds between frames.}
        passed: {type: boolean, description: It is a pilot's own video that a gateway passes through.}
        periodic: {type: boolean, description: Its keyframes come every second or two without being asked for.}
    SourceDelay:
      type: object
      description: The parts of a picture's age, in nanoseconds, as cameras.md describes them.
      properties:
        backlog: {type: integer, format: int64}
        round_trip: {type: integer, format: int64}
        latency: {type: integer, format: int64}
        reordering: {type: integer, format: int64}
        reported: {type: integer, format: int64}
        declared: {type: integer, format: int64}
        decoding: {type: integer, format: int64}
        unexplained: {type: integer, format: int64}
        uplink: {type: integer, format: int64}
        overloaded: {type: boolean}
        waited: {type: boolean}
        stale: {type: boolean}
        doubted: {type: boolean}
    Uplink:
      type: object
      description: A named site, or a public address with several viewers.
      required: [viewers, shared, suspected]
      properties:
        site: {type: string}
        capacity: {type: integer, format: int64}
        address: {type: string}
        viewers: {$ref: "#/components/schemas/PerLayer"}
        shared: {type: boolean, description: Some are held back for the others' sake.}
        suspected: {type: boolean, description: "That rests on readings, and not on a stated capacity."}
    Link:
      type: object
      description: Between two relays.
      required: [from, to, far, cameras, shedding, ready, rate, rtt_ms, loss, parity]
      properties:
        from: {type: string}
        to: {type: string}
        far: {type: boolean, description: They are in different regions.}
        cameras: {type: integer}
        shedding: {type: integer}
        ready: {type: integer}
        rate: {type: integer, format: int64}
        rtt_ms: {type: number}
        loss: {type: number}
        parity: {type: number}
    ViewerList:
      type: object
      required: [complete, knows_all, viewers, total]
      properties:
        complete: {type: boolean, description: "False if it may lack some, as the next fields say."}
        knows_all: {type: boolean, description: False if the relay that was asked may not know of all the others.}
        unreached: {type: array, items: {type: string}, description: "The relays that did not answer, and may be running."}
        edges: {type: array, items: {type: string}, description: "The edges that may have viewers, whom only their own relays list."}
        viewers: {type: array, items: {$ref: "#/components/schemas/Viewer"}}
        total: {type: integer}
        next: {type: string}
    Viewer:
      type: object
      required: [relay, session, name, camera, remote, layer, why, capacity, target, trend_ms, threshold_ms, queue_ms, rtt_ms, loss, reason, stopped_s, undelivered_s, mean_layer, shortfall, changes]
      properties:
        relay: {type: string}
        session: {type: integer, format: int64}
        name: {type: string}
        camera: {$ref: "#/components/schemas/CameraName"}
        remote: {type: string}
        layer: {$ref: "#/components/schemas/Layer"}
        why: {type: integer, description: "Why no higher, as protocol.md numbers it."}
        capacity: {type: integer, format: int64, description: "As measured, or 0."}
        target: {type: integer, format: int64}
        trend_ms: {type: number}
        threshold_ms: {type: number}
        queue_ms: {type: number}
        rtt_ms: {type: number}
        loss: {type: number}
        source: {$ref: "#/components/schemas/SourceDelay"}
        reason: {type: string, description: "`why`, in words."}
        stopped_s: {type: integer, description: Seconds of the last two minutes in which no video was sent.}
        undelivered_s: {type: integer, description: And the others in which frames were late or missing.}
        mean_layer: {type: number}
        shortfall: {type: number, description: How far that was below the layer asked for.}
        changes: {type: integer, description: Of layer.}
        shown_s: {type: integer, description: The seconds that `mean_layer` and `shortfall` are of.}
        wanted: {$ref: "#/components/schemas/Layer"}
        since: {type: integer, format: int64, description: "The Unix milliseconds at which this relay's own samples begin. In a list, the figures also count earlier time on other relays."}
        history: {type: array, items: {$ref: "#/components/schemas/Sample"}, description: Only from /api/viewer.}
    Sample:
      type: object
      required: [at, layer, why, capacity, target, trend_ms, threshold_ms, queue_ms, rtt_ms, loss]
      properties:
        at: {$ref: "#/components/schemas/UnixMs"}
        layer: {$ref: "#/components/schemas/Layer"}
        why: {type: integer, description: "Why no higher, as protocol.md numbers it."}
        capacity: {type: integer, format: int64, description: "As measured, or 0."}
        target: {type: integer, format: int64}
        trend_ms: {type: number}
        threshold_ms: {type: number}
        queue_ms: {type: number}
        rtt_ms: {type: number}
        loss: {type: number}
        source: {$ref: "#/components/schemas/SourceDelay"}
    History:
      type: object
      required: [from, to, viewings, total, complete, gaps, caveats]
      properties:
        from: {$ref: "#/components/schemas/UnixMs"}
        to: {$ref: "#/components/schemas/UnixMs"}
        viewings: {type: array, items: {$ref: "#/components/schemas/Viewing"}}
        total: {type: integer, description: Whatever the limit.}
        complete: {type: boolean, description: There are no gaps and no caveats.}
        gaps: {type: array, items: {$ref: "#/components/schemas/Gap"}}
        caveats: {type: array, items: {type: string}, description: "What else it may lack, in words."}
    Gap:
      type: object
      description: A time for which the answer lacks a relay's record.
      required: [relay, from, to, reason]
      properties:
        relay: {type: string}
        from: {$ref: "#/components/schemas/UnixMs"}
        to: {$ref: "#/components/schemas/UnixMs"}
        reason: {type: string}
    Viewing:
      type: object
      description: One player's time on one camera, cut to the time that was asked for.
      required: [id, name, camera, from, to, tokens, addresses, relays, ms, delayed_ms, reason]
      properties:
        id: {type: string}
        name: {type: string}
        camera: {$ref: "#/components/schemas/CameraName"}
        from: {$ref: "#/components/schemas/UnixMs"}
        to: {$ref: "#/components/schemas/UnixMs"}
        tokens: {type: array, items: {type: string}, description: Each one's jti.}
        addresses: {type: array, items: {type: string}}
        relays: {type: array, items: {type: string}, description: In turn.}
        ms: {$ref: "#/components/schemas/PictureTimes"}
        delayed_ms: {type: integer, format: int64, description: For how long the viewer had chosen a delayed picture.}
        reason: {type: string, description: The one that held for longest while the picture was not good.}
        periods: {type: array, items: {$ref: "#/components/schemas/Period"}, description: Only if the request has `id`.}
    PictureTimes:
      type: object
      description: Milliseconds.
      required: [good, reduced, undelivered, stopped, unknown]
      properties:
        good: {type: integer, format: int64}
        reduced: {type: integer, format: int64}
        undelivered: {type: integer, format: int64}
        stopped: {type: integer, format: int64}
        unknown: {type: integer, format: int64}
    Period:
      type: object
      description: If its picture is unknown, it has only what is required.
      required: [from, to, picture, reason]
      properties:
        from: {$ref: "#/components/schemas/UnixMs"}
        to: {$ref: "#/components/schemas/UnixMs"}
        picture: {type: string, enum: [good, reduced, undelivered, stopped, unknown]}
        reason: {type: string}
        relay: {type: string}
        layer: {$ref: "#/components/schemas/Layer"}
        why: {type: integer}
        capacity: {type: integer, format: int64, description: "The least that was measured, or 0."}
        rtt_ms: {type: number, description: The worst.}
        loss: {type: number, description: The worst.}
        delayed: {type: boolean, description: The viewer had chosen a delayed picture.}
    Removal:
      type: object
      required: [removed, untold]
      properties:
        removed: {type: string}
        untold: {type: array, items: {type: string}, description: "These did not answer, and learn of it when they do."}
    Revocation:
      type: object
      required: [kind, id]
      properties:
        kind: {type: string, enum: [token, name, stream_key, sign_out, sign_outs_until], description: Only POST /api/signout makes the last two.}
        id: {type: string}
        at: {type: integer, format: int64, description: "Unix seconds. In a request, it may be left out."}
        expires: {type: integer, format: int64, description: "When what it names expires, if that is known."}
    Receipt:
      type: object
      required: [entry, confirmed, saved, unsaved, unreached, knows_all, sessions]
      properties:
        entry: {$ref: "#/components/schemas/Revocation"}
        confirmed: {type: boolean, description: "Every relay has it on disk, and every edge where it matters."}
        sessions: {type: integer, description: "How many it ends, on the relays that answered."}
        saved: {type: array, items: {type: string}}
        unsaved: {type: array, items: {$ref: "#/components/schemas/Failure"}, description: "These enforce it, but only from memory."}
        unreached: {type: array, items: {$ref: "#/components/schemas/Failure"}, description: "These learn of it later. An edge is named as edge:NAME."}
        knows_all: {type: boolean}
    Failure:
      type: object
      required: [relay, why]
      properties:
        relay: {type: string}
        why: {type: string}
    RevocationList:
      type: object
      required: [digest, relays]
      properties:
        digest: {type: string}
        revoked: {$ref: "#/components/schemas/Revoked", description: Left out if `have` is the digest.}
        partial: {type: boolean, description: "The relay is out of touch with some member, which may know of more."}
        relays: {type: array, items: {type: string}}
    Revoked:
      type: object
      required: [entries]
      properties:
        entries: {type: array, items: {$ref: "#/components/schemas/Revocation"}}
        horizon: {type: integer, format: int64, description: Entries that expired before this Unix second have been dropped.}
    Proof:
      type: object
      required: [relay, direct, key, signature]
      properties:
        relay: {type: string}
        direct: {type: boolean}
        key: {type: string, description: "In base64, as are the next two."}
        signature: {type: string}
        endorsement: {type: string}
        marks: {type: array, items: {type: string}}
        next_marks: {type: array, items: {type: string}}
    CameraEvent:
      type: object
      required: [type, timestamp, sequence, data]
      properties:
        type: {$ref: "#/components/schemas/CameraEventType"}
        timestamp: {type: string, format: date-time, description: When a relay judged it.}
        sequence: {type: integer, format: int64, description: "Of a camera's events, the one with the highest holds."}
        data: {$ref: "#/components/schemas/CameraEventData"}
    CameraEventData:
      type: object
      required: [camera]
      properties:
        camera: {$ref: "#/components/schemas/CameraName"}
        relay: {type: string}
        edge: {type: string, description: That forwards it.}
        publisher: {type: string}
        reason: {type: string}
        previous: {$ref: "#/components/schemas/CameraEventType"}
