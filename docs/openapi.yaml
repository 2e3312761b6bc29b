openapi: 3.0.3
info:
  title: Shardline peer API
  version: "1"
  description: >
    A peer serves this API on loopback to programs on its own machine. The peer's folder has its
    address and token in api.json. http-api.md explains it with examples.
servers:
  - url: /
security:
  - token: []
paths:
  /v1/messages:
    post:
      operationId: send
      summary: Post a message, and wait until two bridges have saved it
      parameters:
        - $ref: "#/components/parameters/channel"
        - $ref: "#/components/parameters/user"
        - name: Idempotency-Key
          in: header
          description: The send key. A repeat with the same key and payload gets the first id and seq.
          schema: { type: string, minLength: 1, maxLength: 128 }
      requestBody:
        description: The payload, up to 128 KiB. It may be empty, and its content type is ignored.
        content:
          "*/*":
            schema: { type: string, format: binary }
      responses:
        "201":
          description: Saved.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Ack" }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "422": { $ref: "#/components/responses/KeyReused" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unsettled" }
    delete:
      operationId: delete
      summary: Delete one of the user's messages or, as a moderator, anyone's
      parameters:
        - $ref: "#/components/parameters/channel"
        - $ref: "#/components/parameters/user"
        - { name: id, in: query, required: true, schema: { $ref: "#/components/schemas/ID" } }
      responses:
        "204": { description: The deletion is saved. }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unsettled" }
    get:
      operationId: history
      summary: Read a range of a channel's saved messages, or one of them
      parameters:
        - $ref: "#/components/parameters/channel"
        - { name: id, in: query, description: Only the message with this ID or first_id. No other parameter but channel goes with it., schema: { $ref: "#/components/schemas/ID" } }
        - $ref: "#/components/parameters/after"
        - { name: before, in: query, description: Only messages before this ID., schema: { $ref: "#/components/schemas/ID" } }
        - { name: since, in: query, description: Only messages of this time or later., schema: { type: string, format: date-time } }
        - { name: until, in: query, description: Only messages before this time., schema: { type: string, format: date-time } }
        - { name: limit, in: query, description: Without it the answer has the whole range., schema: { type: integer, minimum: 1 } }
        - { name: order, in: query, description: With desc the newest come first., schema: { type: string, enum: [asc, desc], default: asc } }
      responses:
        "200":
          description: JSON Lines, a Message on each and then an End. Without the End it was cut short.
          headers:
            Shardline-Reset:
              description: The seq of the End's reset, in an answer that is long enough to be cut short.
              schema: { type: integer, minimum: 0 }
            Shardline-Expired-Through:
              description: The End's expired_through, in an answer that is long enough to be cut short.
              schema: { type: integer, minimum: 1 }
          content:
            application/x-ndjson:
              schema: { type: string }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "404":
          description: With id, the channel has no such message.
          content:
            application/problem+json:
              schema: { $ref: "#/components/schemas/Problem" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unsettled" }
  /v1/events:
    get:
      operationId: events
      summary: Follow channels, from now or from an earlier place
      parameters:
        - name: channel
          in: query
          required: true
          description: Repeat it for each channel.
          schema: { type: array, minItems: 1, maxItems: 2000, items: { $ref: "#/components/schemas/Channel" } }
        - $ref: "#/components/parameters/after"
        - { name: last, in: query, description: Start with this many of each channel's newest messages., schema: { type: integer, minimum: 0 } }
        - { name: newest, in: query, description: "Catch up on only this many, after a gap event.", schema: { type: integer, minimum: 1 } }
        - { name: signals, in: query, description: Also bring the channels' signals., schema: { type: boolean, default: false } }
        - $ref: "#/components/parameters/lastEventID"
        - $ref: "#/components/parameters/lastEventIDInQuery"
      responses:
        "200": { $ref: "#/components/responses/Events" }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unsettled" }
    post:
      operationId: eventsFrom
      summary: Follow many channels, each from its own place
      parameters:
        - $ref: "#/components/parameters/lastEventID"
        - $ref: "#/components/parameters/lastEventIDInQuery"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [channels]
              properties:
                channels: { type: array, minItems: 1, maxItems: 2000, items: { $ref: "#/components/schemas/From" } }
                signals: { type: boolean, default: false, description: Also bring the channels' signals. }
      responses:
        "200": { $ref: "#/components/responses/Events" }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unsettled" }
  /v1/tail:
    get:
      operationId: tail
      summary: Follow every channel that there is or will be
      parameters:
        - { name: after, in: query, description: "`start`, or an event's id.", schema: { type: string } }
        - { name: state, in: query, description: "Also send `state` events, whose data is a StateChange, and `state_expired`, whose data is a Notice.", schema: { type: boolean } }
        - { name: state_prefix, in: query, description: Only the entries whose names begin with this., schema: { type: string, maxLength: 128 } }
        - name: state_except
          in: query
          description: Leave out the entries whose names begin with any of these.
          schema: { type: array, maxItems: 16, items: { type: string, minLength: 1, maxLength: 128 } }
        - $ref: "#/components/parameters/lastEventID"
        - $ref: "#/components/parameters/lastEventIDInQuery"
      responses:
        "200": { $ref: "#/components/responses/Events" }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "503": { $ref: "#/components/responses/Unsettled" }
  /v1/state:
    put:
      operationId: setState
      summary: Give an entry of a channel's state a value, and wait until two bridges have saved it
      parameters:
        - $ref: "#/components/parameters/channel"
        - $ref: "#/components/parameters/entryName"
        - $ref: "#/components/parameters/entryAbout"
        - $ref: "#/components/parameters/entryShared"
        - $ref: "#/components/parameters/user"
        - $ref: "#/components/parameters/entryKey"
      requestBody:
        description: The value, up to 4 KiB. It may be empty, and its content type is ignored.
        content:
          "*/*":
            schema: { type: string, format: binary }
      responses:
        "204": { description: The write is saved. }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/Superseded" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "422": { $ref: "#/components/responses/KeyReused" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unsettled" }
    delete:
      operationId: clearState
      summary: Remove an entry of a channel's state, if there is one
      parameters:
        - $ref: "#/components/parameters/channel"
        - $ref: "#/components/parameters/entryName"
        - $ref: "#/components/parameters/entryAbout"
        - $ref: "#/components/parameters/entryShared"
        - $ref: "#/components/parameters/user"
        - $ref: "#/components/parameters/entryKey"
      responses:
        "204": { description: The write is saved. }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "409": { $ref: "#/components/responses/Superseded" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "422": { $ref: "#/components/responses/KeyReused" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unsettled" }
    get:
      operationId: state
      summary: Read a channel's entries, or their counts
      parameters:
        - $ref: "#/components/parameters/channel"
        - $ref: "#/components/parameters/statePrefix"
        - $ref: "#/components/parameters/stateUser"
        - $ref: "#/components/parameters/stateShared"
        - $ref: "#/components/parameters/stateCount"
        - $ref: "#/components/parameters/stateExpand"
        - $ref: "#/components/parameters/stateAuthor"
        - name: about
          in: query
          description: Repeat it for each message. Without it the answer has the entries about no message.
          schema: { type: array, maxItems: 200, items: { $ref: "#/components/schemas/ID" } }
      responses:
        "200":
          description: JSON Lines, a StateEntry or a StateCount on each and then a StateEnd. Without the StateEnd it was cut short.
          content:
            application/x-ndjson:
              schema: { type: string }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unsettled" }
  /v1/state/changes:
    get:
      operationId: stateChanges
      summary: Follow the changes to a channel's state, about any message or none
      parameters:
        - $ref: "#/components/parameters/channel"
        - $ref: "#/components/parameters/statePrefix"
        - $ref: "#/components/parameters/stateUser"
        - $ref: "#/components/parameters/stateShared"
        - $ref: "#/components/parameters/stateCount"
        - $ref: "#/components/parameters/stateExpand"
        - $ref: "#/components/parameters/stateAuthor"
        - { name: after, in: query, description: "A StateEnd's cursor, or an event's id. It is required unless Last-Event-ID is given.", schema: { type: string } }
        - $ref: "#/components/parameters/lastEventID"
        - $ref: "#/components/parameters/lastEventIDInQuery"
      responses:
        "200":
          description: >
            Server-sent events. `ready` comes first. Then `entry` has a StateEntry, and `count` a StateCount.
            `reset` and `denied` have a Notice, and end the stream. After `reset`, read the state again.
          content:
            text/event-stream:
              schema: { type: string }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unsettled" }
  /v1/presence:
    post:
      operationId: presence
      summary: Tell which users are online
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [users]
              properties:
                users: { type: array, maxItems: 1000, items: { type: string, minLength: 1, maxLength: 128 } }
      responses:
        "200":
          description: JSON Lines, a Presence for each user, in their order.
          content:
            application/x-ndjson:
              schema: { type: string }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unsettled" }
  /v1/heads:
    post:
      operationId: heads
      summary: Get each channel's newest seq and ID, and its count of posts
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [channels]
              properties:
                channels: { type: array, maxItems: 2000, items: { $ref: "#/components/schemas/Channel" } }
      responses:
        "200":
          description: The heads, in the request's order.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [heads]
                properties:
                  heads: { type: array, items: { $ref: "#/components/schemas/Head" } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unsettled" }
  /v1/watch:
    post:
      operationId: watch
      summary: Follow channels' heads and counts of posts, without their messages
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [channels]
              properties:
                channels: { type: array, minItems: 1, maxItems: 2000, items: { $ref: "#/components/schemas/Channel" } }
                preview: { type: boolean, default: false, description: Give each head the start of the channel's newest post. }
                preview_bytes: { type: integer, minimum: 0, maximum: 160, description: Asks for previews of at most this size. }
                online:
                  type: boolean
                  default: false
                  description: Count this user as online in the channels, and bring `online` events, whose data is a ChannelCount.
                read:
                  type: array
                  maxItems: 2000
                  description: The heads up to which the user has read, at most one for each channel. One that has been lost gets a `reset` event.
                  items: { $ref: "#/components/schemas/WatchedHead" }
      responses:
        "200":
          description: >
            Server-sent events. Each channel gets a `head` event at once, which counts every post that was acknowledged
            before the request, and more as it moves. Its data is a WatchedHead. So is that of a `reset` event, which gives the last
            place that is left after a force or a rollback has lost posts. That of `stalled`, `resumed`, `denied`
            and `status` is a Notice. Events have no ids: to resume, repeat the request. The answer is 403 if every channel is denied.
          content:
            text/event-stream:
              schema: { type: string }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unsettled" }
  /v1/signals:
    post:
      operationId: signal
      summary: Tell a channel's listeners something that is not saved
      parameters:
        - $ref: "#/components/parameters/channel"
        - $ref: "#/components/parameters/user"
        - { name: lifetime_ms, in: query, schema: { type: integer, minimum: 1, maximum: 60000, default: 10000 } }
      requestBody:
        description: The payload, of up to 256 bytes. It replaces the user's last signal in the channel, and an empty one withdraws that.
        content:
          "*/*":
            schema: { type: string, format: binary }
      responses:
        "202": { description: A bridge has the signal. }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unsettled" }
  /v1/grants:
    post:
      operationId: addGrant
      summary: Give the running peer one more grant
      requestBody:
        required: true
        description: The grant, a JWT.
        content:
          text/plain:
            schema: { type: string }
      responses:
        "204": { description: The peer holds the grant. }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Refused" }
  /v1/revocations:
    post:
      operationId: revoke
      summary: Void a user's grants
      requestBody:
        required: true
        description: The revocation, a JWT from an issuer.
        content:
          text/plain:
            schema: { type: string }
      responses:
        "200":
          description: The grants are void. The bridges that missed it get it when they are back in touch.
          content:
            application/json:
              schema:
                type: object
                required: [saved_by]
                properties:
                  saved_by: { type: array, items: { type: string } }
                  missed: { type: array, items: { type: string } }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Unsettled" }
  /v1/status:
    get:
      operationId: status
      summary: Describe the peer
      responses:
        "200":
          description: The peer's state.
          content:
            application/json:
              schema: { $ref: "#/components/schemas/Status" }
        "400": { $ref: "#/components/responses/Invalid" }
        "401": { $ref: "#/components/responses/Unauthorized" }
        "403": { $ref: "#/components/responses/Forbidden" }
        "429": { $ref: "#/components/responses/Refused" }
components:
  securitySchemes:
    token: { type: http, scheme: bearer }
  parameters:
    channel:
      name: channel
      in: query
      required: true
      schema: { $ref: "#/components/schemas/Channel" }
    user:
      name: user
      in: query
      description: The user to act for, in place of the peer's own. The peer's grant needs `act_for`.
      schema: { type: string, minLength: 1, maxLength: 128 }
    after:
      name: after
      in: query
      description: Only messages after this ID, or with `start` all of them.
      schema: { $ref: "#/components/schemas/After" }
    entryName: { name: name, in: query, required: true, description: "1 to 128 bytes of UTF-8, without NUL.", schema: { type: string, minLength: 1, maxLength: 128 } }
    entryAbout: { name: about, in: query, description: The message to which the entry belongs., schema: { $ref: "#/components/schemas/ID" } }
    entryShared: { name: shared, in: query, description: "The channel's own entry, which needs the right to moderate.", schema: { type: boolean } }
    entryKey: { name: Idempotency-Key, in: header, description: The send key. A repeat with it writes nothing., schema: { type: string, minLength: 1, maxLength: 128 } }
    statePrefix: { name: prefix, in: query, description: Only the names that begin with this., schema: { type: string, maxLength: 128 } }
    stateUser: { name: user, in: query, description: Only this user's entries. Counts are still of everyone's., schema: { type: string, minLength: 1, maxLength: 128 } }
    stateShared: { name: shared, in: query, description: "In place of user, only the channel's own entries.", schema: { type: boolean } }
    stateCount: { name: count, in: query, description: "A count for each name, in place of all entries but those that user and expand choose.", schema: { type: boolean } }
    stateAuthor: { name: author, in: query, description: "In place of everyone's entries, only that of each message's author. With count, it applies to the names that expand chooses.", schema: { type: boolean } }
    stateExpand: { name: expand, in: query, description: "With count, also the entries whose names begin with this.", schema: { type: string, maxLength: 128 } }
    lastEventIDInQuery:
      name: lastEventId
      in: query
      description: For a client that cannot set Last-Event-ID. The header wins if both are given.
      schema: { type: string }
    lastEventID:
      name: Last-Event-ID
      in: header
      description: An event's id from a stream of the same channels, on any peer. It overrides every other starting place.
      schema: { type: string }
  headers:
    RetryAfter:
      required: true
      description: retry_after_ms, rounded up to seconds.
      schema: { type: integer, minimum: 1 }
  responses:
    Events:
      description: >
        Server-sent events. `ready` comes first, and nothing acknowledged after it is missed. The data of a
        `message` or `deleted` event is a Message, and that of `ready`, `progress`, `caught_up`, `status`, `reset`,
        `expired`, `gap`, `denied`, `stalled` and `resumed` is a Notice. With `signals`, that of `signal` is a Signal,
        that of `signal_count` a ChannelCount, and that of `signals_stalled` a Notice.
      content:
        text/event-stream:
          schema: { type: string }
    Invalid:
      description: "`invalid`: a malformed name, ID, time, parameter or body."
      content: &problem
        application/problem+json:
          schema: { $ref: "#/components/schemas/Problem" }
    Unauthorized:
      description: "`unauthorized`: the token is missing or wrong."
      content: *problem
    Forbidden:
      description: "`denied`: no current grant allows it. `foreign_origin`: the request came from a web page."
      content: *problem
    TooLarge:
      description: "`too_large`: a payload over 128 KiB, a value of state over 4 KiB, a signal over 256 bytes, or another body over 2 MiB."
      content: *problem
    KeyReused:
      description: "`key_reused`: the send key already names another payload. `key_deleted`: it names a message that has been deleted, and this peer cannot prove that it sent that one with this payload."
      content: *problem
    Superseded:
      description: "`superseded`: the send key names a saved write whose value has since been replaced or removed, and may have been this one. Nothing was written. A new key would overwrite what came later."
      content: *problem
    Refused:
      description: "`refused`: this request saved nothing and never will. Repeat it after the hint."
      headers: &retry
        Retry-After: { $ref: "#/components/headers/RetryAfter" }
      content: *problem
    Unsettled:
      description: >
        `unknown`: the send may have been saved, and a repeat with the body's `key` settles it.
        `unavailable`: a read had no answer.
      headers: *retry
      content: *problem
  schemas:
    Signal:
      type: object
      additionalProperties: false
      required: [channel, user, lifetime_ms]
      properties:
        channel: { $ref: "#/components/schemas/Channel" }
        user: { type: string }
        text: { type: string, description: "The payload, if it is UTF-8. An empty one withdraws the user's last signal." }
        base64: { type: string, format: byte, description: Any other payload. }
        lifetime_ms: { type: integer, minimum: 0, description: How much longer the signal lasts. }
    ChannelCount:
      type: object
      additionalProperties: false
      required: [channel, count]
      properties:
        channel: { $ref: "#/components/schemas/Channel" }
        count: { type: integer, minimum: 0, description: "How many users have a signal, or are online." }
    Channel: { type: string, minLength: 1, maxLength: 128, description: "1 to 128 bytes of UTF-8, compared exactly." }
    ID: { type: string, pattern: "^[0-7][0-9A-HJKMNP-TV-Z]{25}$", description: A message ID. IDs sort by time as strings. }
    After: { type: string, pattern: "^(start|[0-7][0-9A-HJKMNP-TV-Z]{25})$", description: "A message ID, or `start`." }
    Identity: { type: string, pattern: "^[A-Za-z0-9_-]{43}$", description: An Ed25519 public key in base64url. }
    Count: { type: integer, format: int64, minimum: 0 }
    State: { type: string, enum: [connecting, connected, stale] }
    Ack:
      type: object
      additionalProperties: false
      required: [id, channel, seq, saved_by]
      properties:
        id: { $ref: "#/components/schemas/ID" }
        channel: { $ref: "#/components/schemas/Channel" }
        seq: { $ref: "#/components/schemas/Count" }
        saved_by: { type: array, minItems: 2, items: { type: string }, description: Bridges that hold the message durably. }
    Message:
      type: object
      additionalProperties: false
      required: [id, channel, seq, time, sender, user, key]
      oneOf: [{ required: [text] }, { required: [base64] }, { required: [deleted] }, { required: [deletes] }]
      properties:
        id: { $ref: "#/components/schemas/ID" }
        channel: { $ref: "#/components/schemas/Channel" }
        seq: { type: integer, format: int64, minimum: 1 }
        time: { type: string, format: date-time }
        sender: { $ref: "#/components/schemas/Identity" }
        user: { type: string }
        key: { type: string, description: The send key. }
        first_id: { $ref: "#/components/schemas/ID", description: "Only on a recovered post, which a force has displaced: the ID under which it was first saved." }
        text: { type: string, description: "The payload, if it is UTF-8." }
        base64: { type: string, format: byte, description: "The payload, if it is not." }
        deleted: { type: boolean, enum: [true], description: "The message has been deleted, and has no payload." }
        lost: { type: boolean, enum: [true], description: "Set with deleted if damage has destroyed the message. Its user and key are empty." }
        deletes: { $ref: "#/components/schemas/ID", description: This record is the deletion of that message. }
    End:
      type: object
      additionalProperties: false
      required: [end, more, complete_until]
      properties:
        end: { type: boolean, enum: [true] }
        more: { type: boolean, description: The limit left some of the range out. }
        complete_until: { type: string, format: date-time, description: No message saved later will have an earlier time. }
        expired_through: { type: integer, format: int64, description: Retention may have removed messages of the range up to this seq. }
        reset: { $ref: "#/components/schemas/Cursor", description: "The shard has lost the message that after names. Discard what you held beyond this, where the answer begins." }
    Head:
      type: object
      additionalProperties: false
      description: It has a seq. Only in an error may it have a problem instead.
      required: [channel]
      properties:
        channel: { $ref: "#/components/schemas/Channel" }
        seq: { $ref: "#/components/schemas/Count" }
        id: { $ref: "#/components/schemas/ID" }
        posts: { $ref: "#/components/schemas/Posts" }
        problem: { $ref: "#/components/schemas/Problem" }
    Posts: { type: integer, format: int64, minimum: 0, description: "All the posts that the channel has had, deleted and expired ones too. A deletion adds nothing." }
    WatchedHead:
      type: object
      additionalProperties: false
      description: A channel's newest record. An empty channel has seq 0 and no id.
      required: [channel, seq, posts]
      properties:
        channel: { $ref: "#/components/schemas/Channel" }
        seq: { $ref: "#/components/schemas/Count" }
        id: { $ref: "#/components/schemas/ID" }
        posts: { $ref: "#/components/schemas/Posts" }
        ends: { type: string, description: "As in a cursor, once the shard has been forced. Store it with the head." }
        preview:
          type: object
          additionalProperties: false
          description: The first 160 bytes of the newest post, or as many as were asked for. It is absent if that has been deleted or has expired.
          required: [id, time, user, truncated]
          properties:
            id: { $ref: "#/components/schemas/ID" }
            time: { type: string, format: date-time }
            user: { type: string }
            text: { type: string, description: "The bytes, if they are UTF-8. Text is cut between characters." }
            base64: { type: string, format: byte, description: "The bytes, if they are not." }
            truncated: { type: boolean, description: The post is longer. }
    StateEntry:
      type: object
      additionalProperties: false
      required: [name, user]
      properties:
        name: { type: string }
        user: { type: string, description: Empty in a shared entry. }
        about: { $ref: "#/components/schemas/ID" }
        shared: { type: boolean }
        text: { type: string, description: "The value, if it is UTF-8." }
        base64: { type: string, format: byte, description: Any other value. }
        cleared: { type: boolean, description: "Among changes: the entry no longer has a value." }
    Presence:
      type: object
      additionalProperties: false
      required: [user, online, devices]
      properties:
        user: { type: string }
        online: { type: boolean, nullable: true, description: "It is null, and unknown is set, if a server that may have the user has not answered." }
        unknown: { type: boolean }
        devices: { type: array, maxItems: 16, items: { $ref: "#/components/schemas/Identity" } }
    StateChange:
      type: object
      additionalProperties: false
      required: [id, channel, time, sender, name, user, key]
      properties:
        id: { $ref: "#/components/schemas/ID" }
        channel: { $ref: "#/components/schemas/Channel" }
        time: { type: string, format: date-time }
        sender: { $ref: "#/components/schemas/Identity" }
        name: { type: string }
        user: { type: string, description: Empty in a shared entry. }
        shared: { type: boolean }
        by: { type: string, description: Who wrote a shared entry. }
        key: { type: string, description: A hash of the send key. }
        about: { $ref: "#/components/schemas/ID" }
        first_id: { $ref: "#/components/schemas/ID" }
        deletes: { $ref: "#/components/schemas/ID" }
        name_hash: { type: string, description: "In an erasure's removal with an empty name: the first 12 bytes of the name's SHA-256, in unpadded base64url." }
        text: { type: string, description: "The value, if it is UTF-8." }
        base64: { type: string, format: byte, description: Any other value. }
        cleared: { type: boolean }
    StateCount:
      type: object
      additionalProperties: false
      required: [name, count]
      properties:
        name: { type: string }
        about: { $ref: "#/components/schemas/ID" }
        count: { $ref: "#/components/schemas/Count" }
    StateEnd:
      type: object
      additionalProperties: false
      required: [end, cursor]
      properties:
        end: { type: boolean, enum: [true] }
        cursor: { type: string, description: Where /v1/state/changes goes on. }
    Cursor:
      type: object
      additionalProperties: false
      required: [seq]
      properties:
        seq: { $ref: "#/components/schemas/Count" }
        epoch: { $ref: "#/components/schemas/Count" }
        time_ms: { $ref: "#/components/schemas/Count", description: "When that message was saved. It is required unless seq is 0." }
        ends: { type: string, description: "Where earlier epochs were cut off, once the shard has been forced. Hand it back unchanged." }
    From:
      type: object
      additionalProperties: false
      description: It takes at most one of after, last, cursor and seen. With none the channel starts now.
      required: [channel]
      properties:
        channel: { $ref: "#/components/schemas/Channel" }
        after: { $ref: "#/components/schemas/After" }
        last: { $ref: "#/components/schemas/Count" }
        cursor: { $ref: "#/components/schemas/Cursor" }
        seen: { $ref: "#/components/schemas/ID", description: "One of this channel's own messages, as a cursor." }
        newest: { $ref: "#/components/schemas/Count" }
    Notice:
      type: object
      additionalProperties: false
      properties:
        channel: { $ref: "#/components/schemas/Channel" }
        cursors: { type: object, additionalProperties: { $ref: "#/components/schemas/Cursor" }, description: "ready: where each channel starts." }
        cursor: { $ref: "#/components/schemas/Cursor" }
        shard: { $ref: "#/components/schemas/Count" }
        through: { $ref: "#/components/schemas/ID" }
        skipped: { $ref: "#/components/schemas/Count" }
        done: { $ref: "#/components/schemas/Count" }
        total: { $ref: "#/components/schemas/Count" }
        state: { $ref: "#/components/schemas/State" }
        detail: { type: string }
    Problem:
      type: object
      additionalProperties: false
      required: [status, title, code, detail]
      properties:
        status: { type: integer }
        title: { type: string }
        code:
          type: string
          enum: [invalid, unauthorized, denied, foreign_origin, not_found, method_not_allowed, too_large, key_reused, key_deleted, superseded, refused, unknown, unavailable]
        detail: { type: string }
        retry_after_ms: { type: integer, minimum: 1 }
        key: { type: string, description: The send key with which to repeat a send. }
        id: { type: string, description: "With `key_deleted`: the deleted message." }
        seq: { type: integer, minimum: 1 }
        heads: { type: array, items: { $ref: "#/components/schemas/Head" }, description: "From /v1/heads, if only some of its channels failed." }
    Status:
      type: object
      additionalProperties: false
      required: [identity, user, shard, bridge, state, links, relay, neighbours, channels, counters]
      properties:
        identity: { $ref: "#/components/schemas/Identity" }
        user: { type: string }
        shard: { type: integer }
        bridge: { type: string }
        standby: { type: string }
        time: { type: string, format: date-time, description: "The network's time, once a bridge has told it." }
        warning: { type: string }
        state: { $ref: "#/components/schemas/State" }
        links: { $ref: "#/components/schemas/Count" }
        relay:
          type: object
          additionalProperties: false
          required: [state]
          description: Whether the peer relays to other peers, and if not, why.
          properties:
            state: { type: string, enum: [relaying, leaf, untested, unreachable, forbidden, overloaded] }
            address: { type: string, description: "Where others would connect to the peer, as its bridge sees it." }
            reason: { type: string }
        neighbours:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              identity: { $ref: "#/components/schemas/Identity" }
              address: { type: string }
              inbound: { type: boolean }
        channels:
          type: array
          items:
            type: object
            additionalProperties: false
            properties:
              channel: { $ref: "#/components/schemas/Channel" }
              head: { $ref: "#/components/schemas/Count" }
              depth: { type: integer, description: Hops from a bridge. }
              parent: { type: string, description: "The peer that pushes the channel, or empty for the bridge." }
              children: { $ref: "#/components/schemas/Count" }
        counters: { type: object, additionalProperties: { $ref: "#/components/schemas/Count" } }
