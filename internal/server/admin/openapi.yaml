openapi: 3.1.0
info:
  title: Drover
  version: "1"
  description: |
    Any node gives the same answers, except for /v1/replicas and /v1/state-hashes. Reading takes the user tag
    `monitoring` or `administrator`; changing takes `administrator`. The tag `management`
    may list the queues of its own vhosts. Every request under /v1 is safe
    to repeat. Lists are never null. Later versions may add keys to documents.
    Answers name their cluster in the header `Drover-Cluster`. Send it back, and a node of another cluster answers 412.

    /healthz, /readyz and /metrics need no login; /metrics/queues does. RabbitMQ's management API is under /api/.
    Only the two requests that Drover adds to it are described here.
security: [{login: []}, {token: []}]
paths:
  /v1/status:
    get:
      operationId: status
      summary: Nodes, moves under way, and what is blocked and why
      parameters:
        - {name: brief, in: query, schema: {type: boolean}, description: "Leave `blocked` empty. For polling: `blockers` says the same in fewer bytes."}
      responses:
        "200": {description: The cluster., content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/queues:
    get:
      operationId: queues
      summary: The desired and actual members of queues, and what they hold
      description: Counts and rates may be about 5 s old. A limit of at most 5,000 makes the request far cheaper.
      parameters:
        - {name: vhost, in: query, schema: {type: string}}
        - {name: search, in: query, schema: {type: string}, description: Part of a name.}
        - {name: node, in: query, schema: {type: string}, description: Only queues that have or want a copy there.}
        - {name: troubled, in: query, schema: {type: boolean}, description: "Only queues that are moving, blocked or short of live copies."}
        - {name: sort, in: query, schema: {type: string, default: name, enum: [name, age, bytes, consumers, deliver-rate, growth, messages, dead-letters, publish-rate, ready, unacked]}, description: Any but name puts the greatest first.}
        - {name: reverse, in: query, schema: {type: boolean}}
        - {name: offset, in: query, schema: {type: integer, minimum: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 0}, description: "0, the default, is no limit."}
      responses:
        "200": {description: The queues., content: {application/json: {schema: {$ref: "#/components/schemas/Queues"}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/replicas:
    get:
      operationId: replicas
      summary: The asked node's own inventory of queue copies, never read from the metadata
      responses:
        "200": {description: The copies., content: {application/json: {schema: {$ref: "#/components/schemas/Replicas"}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/state-hashes:
    get:
      operationId: stateHashes
      summary: A hash of each copy on the asked node, the metadata's included
      description: Copies of a group that have applied the same entries have the same hash, whichever release they run.
      responses:
        "200": {description: The hashes., content: {application/json: {schema: {$ref: "#/components/schemas/StateHashes"}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/explain:
    get:
      operationId: explain
      summary: What one queue's copies say about themselves
      parameters:
        - {name: queue, in: query, required: true, schema: {type: string}}
        - {name: vhost, in: query, schema: {type: string, default: /}}
      responses:
        "200": {description: The explanation., content: {application/json: {schema: {$ref: "#/components/schemas/Explained"}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/drops:
    get:
      operationId: drops
      summary: The messages that left a queue or an exchange without an acknowledgement, the latest first
      description: It is open to the tag `management`, for its own vhosts. Such a user learns of no other user.
      parameters:
        - {name: vhost, in: query, schema: {type: string}}
        - {name: name, in: query, description: The whole name of a queue or an exchange., schema: {type: string}}
        - {name: search, in: query, description: "Part of that name, the reason, the last routing key or the last client, in any case.", schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, default: 100, maximum: 1000}}
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/Drops"}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/top:
    get:
      operationId: top
      summary: The busiest connections, channels, users, exchanges or vhosts
      description: It is open to the tag `management`, for its own vhosts. Such a user learns of no other user.
      parameters:
        - {name: of, in: query, schema: {type: string, default: connections, enum: [connections, channels, users, exchanges, vhosts]}}
        - {name: by, in: query, schema: {type: string, default: all, enum: [all, publishes, deliveries, bytes, gets, requeues, rejects, unroutable, declares, opens]}}
        - {name: vhost, in: query, schema: {type: string}}
        - {name: user, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, default: 10, maximum: 1000}}
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/Top"}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/drains:
    get:
      operationId: drains
      summary: The records of the last 32 drains and repairs, the latest first
      responses:
        "200": {description: The list., content: {application/json: {schema: {$ref: "#/components/schemas/Drains"}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/audit:
    get:
      operationId: audit
      summary: Who asked for the latest changes to nodes and moves, oldest first
      responses:
        "200": {description: The record., content: {application/json: {schema: {$ref: "#/components/schemas/Audit"}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/openapi.yaml:
    get:
      operationId: description
      summary: This description
      responses:
        "200": {description: This description., content: {application/yaml: {}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/drain/preview:
    post:
      operationId: previewDrain
      summary: What a drain would move, the balance afterwards, and what would block it
      description: Changes nothing, and is open to the tag `monitoring`. It is refused whenever the drain would be.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/DrainRequest"}}}}
      responses:
        "200": {description: The preview., content: {application/json: {schema: {$ref: "#/components/schemas/Preview"}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/safe-to-stop:
    post:
      operationId: safeToStop
      summary: Whether every queue keeps a majority if these nodes stop now
      description: Open to the tag `monitoring`. Without `lease` it changes and reserves nothing.
      parameters:
        - name: lease
          in: query
          schema: {type: string, example: 90s}
          description: If the answer is yes, no other verdict relies on these nodes for this long, at most 1h, or until they have restarted. A longer lease that they have is kept. `0s` ends it. This needs the tag `administrator`.
      requestBody: {$ref: "#/components/requestBodies/Selection"}
      responses:
        "200": {description: "The verdict, safe or not.", content: {application/json: {schema: {$ref: "#/components/schemas/StopVerdict"}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/drain:
    post:
      operationId: drain
      summary: Retire nodes, dead or alive
      description: Answers once the intent is saved. The drain is done when /v1/status shows the nodes as `drained`. Refused with 409 if it does not fit, or would cost queues their rack safety without `allow_shared_racks`.
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/DrainRequest"}}}}
      responses: {"200": {$ref: "#/components/responses/Outcome"}, default: {$ref: "#/components/responses/Refusal"}}
  /v1/undrain:
    post:
      operationId: undrain
      summary: Cancel a drain, or take drained nodes back
      requestBody: {$ref: "#/components/requestBodies/Selection"}
      responses: {"200": {$ref: "#/components/responses/Outcome"}, default: {$ref: "#/components/responses/Refusal"}}
  /v1/remove:
    post:
      operationId: remove
      summary: Forget drained nodes. A live one that has set-aside files is refused
      requestBody: {$ref: "#/components/requestBodies/Selection"}
      responses: {"200": {$ref: "#/components/responses/Outcome"}, default: {$ref: "#/components/responses/Refusal"}}
  /v1/admit:
    post:
      operationId: admit
      summary: Accept a node under a removed name, in place of one that is down, or in its new rack
      description: Takes `nodes` only.
      requestBody: {$ref: "#/components/requestBodies/Selection"}
      responses: {"200": {$ref: "#/components/responses/Outcome"}, default: {$ref: "#/components/responses/Refusal"}}
  /v1/set-aside/delete:
    post:
      operationId: deleteSetAside
      summary: Have a node delete, for good, set-aside directories that /v1/status lists for it
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/SetAsideRequest"}}}
      responses: {"200": {$ref: "#/components/responses/Outcome"}, default: {$ref: "#/components/responses/Refusal"}}
  /v1/maintenance/on:
    post:
      operationId: beginMaintenance
      summary: Hand over leaders and clients, keep the copies, and hold off repair
      requestBody: {$ref: "#/components/requestBodies/Selection"}
      responses: {"200": {$ref: "#/components/responses/Outcome"}, default: {$ref: "#/components/responses/Refusal"}}
  /v1/maintenance/off:
    post:
      operationId: endMaintenance
      summary: Take leaders and clients again
      requestBody: {$ref: "#/components/requestBodies/Selection"}
      responses: {"200": {$ref: "#/components/responses/Outcome"}, default: {$ref: "#/components/responses/Refusal"}}
  /v1/moves:
    post:
      operationId: setMoves
      summary: Pause, resume or limit moves
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MovesRequest"}}}
      responses: {"200": {$ref: "#/components/responses/Outcome"}, default: {$ref: "#/components/responses/Refusal"}}
  /v1/upgrade/finalize:
    post:
      operationId: finalizeUpgrade
      summary: Raise the cluster's version, after which no node can go back
      description: It is done when `cluster_version` in the status has `active` equal to `target`.
      responses: {"200": {$ref: "#/components/responses/Outcome"}, default: {$ref: "#/components/responses/Refusal"}}
  /v1/proceed-without:
    post:
      operationId: proceedWithout
      summary: Stop waiting for silent nodes
      description: This can lose confirmed messages. Without `accept_risk` it changes nothing, and says what waits; `nodes` may then be left out. It needs no metadata leader.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ProceedRequest"}}}
      responses:
        "200": {description: What was waiting., content: {application/json: {schema: {$ref: "#/components/schemas/Proceeding"}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/recover:
    post:
      operationId: recover
      summary: Restart queues that have lost their majority for good, from the best copy left
      description: This can lose confirmed messages. Without `accept_loss` it changes nothing, and says what it would do.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/RecoverRequest"}}}
      responses:
        "200": {description: What became of each queue., content: {application/json: {schema: {$ref: "#/components/schemas/Recoveries"}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/salvage:
    post:
      operationId: salvage
      summary: Give up the messages of a queue that no copy can read
      description: |
        Without `accept` it changes nothing, and says what is lost and what can be read of it. Save that, send its
        `digest` as `accept`, and repeat both for as long as `damaged`.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SalvageRequest"}}}
      responses:
        "200": {description: What is lost., content: {application/json: {schema: {$ref: "#/components/schemas/Salvage"}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/backup/queues:
    post:
      operationId: backupQueues
      summary: List the queues that a backup covers
      description: Only for `drover backup` and `drover restore` of the same release. The body and the answer may change.
      requestBody: {required: true, content: {application/cbor: {}}}
      responses:
        "200": {description: The answer., content: {application/cbor: {}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/backup/read:
    post:
      operationId: backupRead
      summary: Read queues' snapshots and messages from their leader
      description: Only for `drover backup` and `drover restore` of the same release. The body and the answer may change.
      requestBody: {required: true, content: {application/cbor: {}}}
      responses:
        "200": {description: The answer., content: {application/cbor: {}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/backup/retained:
    post:
      operationId: backupRetained
      summary: Read a page of MQTT's retained messages
      description: Only for `drover backup` of the same release. The body and the answer may change.
      requestBody: {required: true, content: {application/cbor: {}}}
      responses:
        "200": {description: The answer., content: {application/cbor: {}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/backup/restore:
    post:
      operationId: restore
      summary: Put some messages of a backup into a queue
      description: Only for `drover backup` and `drover restore` of the same release. The body and the answer may change.
      requestBody: {required: true, content: {application/cbor: {}}}
      responses:
        "200": {description: The answer., content: {application/cbor: {}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/backup/record:
    post:
      operationId: restoreRecord
      summary: Read the records of restores, or change one
      description: Only for `drover restore` of the same release. The body and the answer may change.
      requestBody: {required: true, content: {application/cbor: {}}}
      responses:
        "200": {description: The answer., content: {application/cbor: {}}}
        default: {$ref: "#/components/responses/Refusal"}
  /v1/import/step:
    post:
      operationId: importStep
      summary: Take one step of the import of a large file
      description: Only for `drover definitions import`, `drover restore` and `drover migrate` of the same release. The body and the answer may change.
      requestBody: {required: true, content: {application/cbor: {}}}
      responses:
        "200": {description: The answer., content: {application/cbor: {}}}
        default: {$ref: "#/components/responses/Refusal"}
  /metrics/queues:
    get:
      operationId: queueMetrics
      summary: Prometheus metrics of the queues that hold the most messages, in the whole cluster
      description: Open to the tag `management`, for its own vhosts. `drover_queues_omitted` counts the matches beyond the limit.
      parameters:
        - {name: vhost, in: query, schema: {type: string}}
        - {name: search, in: query, schema: {type: string}, description: Part of a name.}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 5000, default: 500}}
      responses:
        "200": {description: Seven series for each queue., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Refusal"}
  /api/queues/{vhost}/{name}/peek:
    post:
      operationId: peek
      summary: A queue's first ready messages, whose order and flags stay as they are
      description: Takes the tag `management` and the permission to read the queue. It shows at most 1,000 messages or 4 MiB.
      parameters: [{$ref: "#/components/parameters/VHost"}, {$ref: "#/components/parameters/QueueName"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [count]
              properties:
                count: {type: integer, minimum: 1}
                truncate: {type: integer, minimum: 0, default: 65536, description: How many bytes of each body to show.}
                encoding: {type: string, enum: [auto, base64], default: auto}
      responses:
        "200": {description: The messages., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Message"}}}}}
        default: {$ref: "#/components/responses/Refusal"}
  /api/queues/{vhost}/{name}/move-back:
    post:
      operationId: moveBack
      summary: Move a queue's dead letters back to the queues in which they last died
      description: |
        Takes the tag `management`, and the permissions to read this queue and to write to each letter's queue and exchange.
        It stops before the first message that is no dead letter, and when the client hangs up. An interruption loses none. Before cluster version 3 it may leave one in both queues.
        With `Accept: application/x-ndjson`, the answer has a line `{"progress": MovedBack}` after each letter, and then `{"done": MovedBack}` or `{"failed": Error}`.
      parameters: [{$ref: "#/components/parameters/VHost"}, {$ref: "#/components/parameters/QueueName"}]
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/MoveBackRequest"}}}}
      responses:
        "200": {description: The account., content: {application/json: {schema: {$ref: "#/components/schemas/MovedBack"}}}}
        default: {$ref: "#/components/responses/Refusal"}
components:
  parameters:
    VHost: {name: vhost, in: path, required: true, schema: {type: string}}
    QueueName: {name: name, in: path, required: true, schema: {type: string}}
  securitySchemes:
    login: {type: http, scheme: basic}
    token: {type: http, scheme: bearer, bearerFormat: JWT}
  requestBodies:
    Selection:
      required: true
      content: {application/json: {schema: {$ref: "#/components/schemas/Selection"}}}
  responses:
    Outcome:
      description: The command is saved in the metadata.
      content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}
    Refusal:
      description: |
        400 malformed; 401 no valid login; 403 too low a role, or sent by another site; 404 no such node,
        rack or queue; 409 unsafe or impossible; 413 too large; 503 no cluster or no metadata leader yet,
        in which case a command may or may not have been applied.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Message:
      type: object
      properties:
        exchange: {type: string}
        routing_key: {type: string}
        properties: {type: object, description: As in RabbitMQ's answer to a get.}
        payload: {type: string}
        payload_encoding: {type: string, enum: [string, base64]}
        payload_bytes: {type: integer, description: Of the whole body.}
        redelivered: {type: boolean}
        message_count: {type: integer, description: How many ready messages follow it.}
    MoveBackRequest:
      type: object
      properties:
        count: {type: integer, minimum: 0, description: "How many of the first messages to try. 0, the default, is all."}
        pass_others: {type: boolean, description: "Go past messages that are no dead letters. They are counted as left, and flagged as redelivered."}
    MovedBack:
      type: object
      properties:
        moved: {type: integer}
        total: {type: integer, description: The most that would be tried.}
        waiting: {type: integer, description: "The ready messages that could not be tried, since they wait for a retry or for an earlier message of their key."}
        back_already: {type: boolean, description: "The move stopped at a message that is in the queue in which it last died. Only that death can be undone."}
        left_because: {type: string, description: The first few reasons.}
        untouched: {type: integer, description: "The ready messages from the first that is no dead letter, if the move stopped there."}
        left: {type: integer, description: "Those whose queues are unknown, gone, full or not the user's to write to, or no longer dead-letter to the exchange that the messages came through, and all later ones for the same queues. They keep their places, and are flagged as redelivered."}
    Names: {type: array, items: {type: string}}
    BlockedQueues: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Blocked"}}
    Blockers: {type: array, items: {$ref: "#/components/schemas/Blocker"}, description: "The listed queues grouped by cause, the largest group first."}
    Error:
      type: object
      properties:
        error: {type: string, description: "A code for programs, such as not_found or unavailable."}
        reason: {type: string, description: Words for people.}
        limit: {type: string, description: "The limit that the request exceeded, if that is why. docs/limits.md lists them."}
        health: {type: string, enum: [critical], description: "Only from /v1/status, when the metadata does not answer."}
        warnings: {$ref: "#/components/schemas/Warnings", description: "Likewise: what the asked node knows by itself."}
    Warnings:
      type: array
      description: One for each code, the most severe first. docs/runbooks/warnings.md explains the codes.
      items:
        type: object
        properties:
          code: {type: string}
          severity: {type: string, enum: [ok, degraded, critical], description: The best that health can be while it lasts.}
          message: {type: string}
          nodes: {$ref: "#/components/schemas/Names", description: The nodes that raised it. Absent if it is about the whole cluster.}
    Selection:
      type: object
      additionalProperties: false
      description: The nodes named, and all of each rack or zone named. With both racks and zones, it is those racks of those zones. At least one name is needed.
      properties:
        nodes: {$ref: "#/components/schemas/Names"}
        rack: {type: string}
        zone: {type: string}
        racks: {$ref: "#/components/schemas/Names"}
        zones: {$ref: "#/components/schemas/Names"}
    DrainRequest:
      type: object
      additionalProperties: false
      description: A Selection, with an option.
      properties:
        nodes: {$ref: "#/components/schemas/Names"}
        rack: {type: string}
        zone: {type: string}
        racks: {$ref: "#/components/schemas/Names"}
        zones: {$ref: "#/components/schemas/Names"}
        allow_shared_racks: {type: boolean, description: Accept that the metadata or some queues end with a majority of their copies in one rack or zone.}
    MovesRequest:
      type: object
      additionalProperties: false
      description: What is left out stays as it is.
      properties:
        paused: {type: boolean}
        bytes_per_second_limit: {type: integer, minimum: 0, description: What each node may receive. 0 is no limit.}
        pace: {type: string, enum: [gentle, balanced, urgent]}
    SetAsideRequest:
      type: object
      additionalProperties: false
      properties:
        node: {type: string}
        names: {type: array, items: {type: string}}
    RecoverRequest:
      type: object
      additionalProperties: false
      properties:
        queues: {type: array, items: {type: object, properties: {vhost: {type: string}, name: {type: string}}}}
        all_blocked: {type: boolean, description: "Every queue that has lost its majority, in place of `queues`."}
        accept_loss: {type: boolean}
        recreate_empty: {type: boolean, description: "Also start again, empty, the queues of which no copy answers."}
        no_other_nodes: {type: boolean, description: "The status lists every machine. Without this, a queue with `unknown_copies_possible` is not emptied."}
    ProceedRequest:
      type: object
      properties:
        nodes: {$ref: "#/components/schemas/Names"}
        accept_risk: {type: boolean}
    Proceeding:
      type: object
      properties:
        proceeded: {type: boolean}
        deferred: {type: boolean, description: "It takes effect only once most of the metadata's voters answer, and still know the user."}
        voters_silent: {type: boolean, description: "Most of the metadata's voters do not answer."}
        awaited:
          type: array
          items:
            type: object
            properties:
              node: {type: string}
              copies: {type: integer, description: The copies of queues that wait for it.}
              metadata: {type: boolean}
              old_disk: {type: boolean, description: "It has answered, and its data is old or damaged."}
              erased: {type: boolean, description: "It has answered that it has erased its copies, and nothing shows why."}
              other_history: {type: boolean, description: "It has joined another history of this cluster, so that publishers are blocked. `node` is then its ID."}
        unreached: {$ref: "#/components/schemas/Names"}
        disks:
          type: array
          description: The evidence on the running nodes whose disks are in doubt. Nothing is lost unless one of those has gone back in time.
          items:
            type: object
            properties:
              node: {type: string}
              witnesses: {type: integer, description: The other machines that remember its last run. It has reached what each of them remembers.}
              last_written: {type: string, format: date-time, description: Its last write before its node started.}
              doubts: {type: array, items: {type: string}, description: What does not speak for it.}
    SalvageRequest:
      type: object
      required: [queue]
      properties:
        queue: {type: object, properties: {vhost: {type: string}, name: {type: string}}}
        skip: {type: integer, description: Leave out the first so many remains.}
        accept: {type: string, description: "The digest of an earlier answer. Nothing is changed unless the loss is still the same."}
        without: {$ref: "#/components/schemas/Names", description: The unheard nodes that are not to be waited for.}
    Salvage:
      type: object
      properties:
        damaged: {type: boolean, description: "Some copy has damage, be it lost or not."}
        messages: {type: integer, description: Messages that no copy which answers can read.}
        entries: {type: integer, description: Log entries at which every copy has stopped. They held an unknown number of messages.}
        unheard: {$ref: "#/components/schemas/Names", description: Nodes whose copies are silent or far behind.}
        remains:
          type: array
          items:
            type: object
            properties:
              entry: {type: integer}
              from: {type: integer}
              bytes: {type: integer}
              exchange: {type: string}
              routing_key: {type: string}
              message_id: {type: string}
              fragments: {type: array, items: {type: object, properties: {offset: {type: integer}, data_base64: {type: string, format: byte}}}}
        remains_total: {type: integer}
        digest: {type: string}
        accepted: {type: boolean, description: A step was taken.}
    Recoveries:
      type: object
      properties:
        queues:
          type: array
          items:
            type: object
            properties:
              vhost: {type: string}
              name: {type: string}
              survivor: {type: string, description: The node with the best copy that answers. Empty if there is none.}
              messages: {type: integer, description: In that copy. Absent if it has `unapplied_entries`.}
              applied_messages: {type: integer, description: In that copy at `arrived_as_of`.}
              unapplied_entries: {type: integer, description: 'Later entries of its log, which `applied_messages` and `as_of` leave out. A recovery keeps them, and each may add or remove many messages.'}
              lacking_bytes: {type: integer, description: 'Roughly how much of its messages is damaged, or was never fetched. If any is, `messages` and `as_of` are left out.'}
              unknown_copies_possible: {type: boolean, description: 'The metadata has been recovered, and the entries that it lost may have put copies on nodes that it does not know.'}
              arrived_as_of: {type: string, format: date-time, description: When the last entry that it has applied was written.}
              as_of: {type: string, format: date-time, description: 'The same, up to which it has all that was confirmed. It is left out in a vhost with dead-letter or delayed exchanges.'}
              missing: {$ref: "#/components/schemas/Names"}
              refusal: {type: string, description: Why it cannot be done.}
              recovered: {type: boolean}
    Outcome:
      type: object
      properties:
        changed: {type: boolean, description: False if things already were as asked.}
        nodes: {$ref: "#/components/schemas/Names"}
    Status:
      type: object
      properties:
        converged: {type: boolean, description: False from the moment an intent is accepted until it is carried out.}
        health: {type: string, enum: [ok, degraded, critical], description: "Critical: some clients are not served. Degraded: all are, with less redundancy or headroom than intended."}
        warnings: {$ref: "#/components/schemas/Warnings"}
        whole: {type: boolean, description: "Every queue has all its copies, whatever else is still to do."}
        metadata_leader: {type: string}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
        former_nodes: {type: array, items: {$ref: "#/components/schemas/Keeper"}, description: "Nodes that were removed or replaced, but run, and keep set-aside files."}
        moves: {$ref: "#/components/schemas/MoveStatus"}
        cluster_version: {$ref: "#/components/schemas/VersionStatus"}
        blocked: {$ref: "#/components/schemas/BlockedQueues"}
        blocked_total: {type: integer}
        blockers: {$ref: "#/components/schemas/Blockers"}
        waiting: {$ref: "#/components/schemas/Names", description: Why the cluster has not converged.}
        repair_held: {type: string, description: "Why dead nodes are not being replaced, if they are not."}
        closed_queues: {type: integer, description: "Deleted queues that still owe dead letters or held messages. The count of queues leaves them out."}
        queues: {type: integer}
        totals: {$ref: "#/components/schemas/Totals"}
        confirm_p99_ms: {type: number, description: On the worst live node.}
    Keeper:
      type: object
      properties:
        name: {type: string}
        set_aside: {type: array, items: {type: object, properties: {name: {type: string}, bytes: {type: integer}, reason: {type: string}}}}
        set_aside_total: {type: integer}
    NodeStatus:
      type: object
      properties:
        name: {type: string}
        rack: {type: string}
        zone: {type: string}
        live: {type: boolean}
        state: {type: string, enum: [active, draining, drained]}
        metadata_voter: {type: boolean}
        copies: {type: integer, description: As the node last reported.}
        leaders: {type: integer}
        bytes: {type: integer}
        unreported: {type: boolean, description: "It has not reported to the metadata's present leader, so its bytes and the figures of its disk mean nothing."}
        disk_bytes: {type: integer, description: The size of the file system that holds its data.}
        disk_free_bytes: {type: integer}
        disk_reserve_bytes: {type: integer, description: "The free space at which the disk's alarm starts."}
        memory:
          type: object
          description: "It is left out for a node that is down, or does not report it."
          required: [used_bytes, alarm_bytes, alarm]
          properties:
            used_bytes: {type: integer, description: "The live heap, to within a sixteenth."}
            alarm_bytes: {type: integer, description: "The use at which the node blocks its publishers."}
            alarm: {type: boolean}
        version: {type: string, description: "That of the binary it last joined with, as `drover version` prints it."}
        run: {type: integer, description: Greater after each start on the same disk.}
        newest_cluster_version: {type: integer, description: "The newest cluster version that its binary knows."}
        id: {type: string, description: The identity of its disk.}
        address: {type: string}
        clients: {type: integer}
        cells: {type: integer, description: "The event loops that the node runs. Its figures are for all of them together."}
        repair_in_seconds: {type: integer, description: "For a node that is down, when its copies begin to be replaced. It is left out while something holds that back."}
        not_erased: {type: boolean, description: "It is drained and running, and its disk has kept it from erasing its messages."}
        claimed_rack: {type: string, description: "The --rack that it was started with, if that is not its rack."}
        claimed_zone: {type: string, description: "The --zone that it was started with, if that is not its zone."}
        desired: {type: integer, description: Copies wanted here.}
        leaving: {type: integer, description: Copies still to move away.}
        lost: {type: boolean, description: "Dead past the grace period, and being replaced."}
        maintenance: {type: boolean}
        full: {type: boolean}
        confirm_p99_ms: {type: number}
        disk_sick: {type: boolean, description: "Its disk is failing or slow, so other nodes lead its queues."}
        sick_part: {type: string, enum: [disk, reads, process, links], description: "The part of its machine that is sick, if any."}
        links_slow: {type: boolean, description: "Its network link is far slower than the others', so other nodes lead its queues."}
        disk_failing: {type: boolean, description: "In the last 10 minutes its disk reported an error, or was found damaged three times."}
        disk_faults: {type: integer, description: Errors and damage found since the node started.}
        damaged_copies: {type: integer, description: Copies whose log is being repaired from other nodes.}
        scrubbed_at: {type: string, format: date-time, description: When it last finished reading all that it stores. Absent if it never has.}
        set_aside:
          type: array
          description: The oldest 32 directories that the node keeps because they may be the only copy of some messages.
          items: {type: object, properties: {name: {type: string}, bytes: {type: integer}, reason: {type: string}}}
        set_aside_total: {type: integer}
    VersionStatus:
      type: object
      properties:
        active: {type: integer, description: Which rules hold.}
        target: {type: integer, description: Greater than `active` while an upgrade is being finalized.}
        newest: {type: integer, description: The newest that any node knows.}
        carried_out: {type: boolean, description: The queues to which the active version gives more copies have them.}
    StateHashes:
      type: object
      properties:
        copies: {type: array, items: {$ref: "#/components/schemas/StateHash"}}
    StateHash:
      type: object
      properties:
        group: {type: integer}
        vhost: {type: string}
        queue: {type: string}
        applied: {type: integer}
        sha256: {type: string}
    MoveStatus:
      type: object
      properties:
        pending: {type: integer}
        unchecked: {type: integer, description: "Those of pending that have no new placement, and only wait for their leaders to find all copies in order."}
        running: {type: integer}
        bytes_left: {type: integer}
        total: {type: integer, description: "Since the cluster last converged, finished moves included."}
        paused: {type: boolean}
        bytes_per_second_limit: {type: integer}
        pace: {type: string}
    Totals:
      type: object
      properties:
        messages_ready: {type: integer}
        messages_unacknowledged: {type: integer}
        consumers: {type: integer}
        exchanges: {type: integer}
        messages_dlx: {type: integer, description: Dead letters that queues have yet to pass on.}
        queues_uncounted: {type: integer, description: "Queues whose figures are not known, and which these sums leave out."}
    Blocked:
      type: object
      properties:
        vhost: {type: string}
        queue: {type: string, description: "\"(metadata)\", with no vhost, stands for the metadata group."}
        reason: {type: string}
        nodes: {$ref: "#/components/schemas/Names"}
        remedy: {type: string}
    Blocker:
      type: object
      properties:
        reason: {type: string}
        remedy: {type: string}
        nodes: {$ref: "#/components/schemas/Names"}
        count: {type: integer}
        queues: {type: array, maxItems: 5, items: {$ref: "#/components/schemas/QueueName"}}
    QueueName:
      type: object
      properties:
        vhost: {type: string}
        name: {type: string}
    Queues:
      type: object
      properties:
        queues: {type: array, items: {$ref: "#/components/schemas/Queue"}}
        total: {type: integer, description: Matches on all pages.}
    Queue:
      type: object
      properties:
        vhost: {type: string}
        name: {type: string}
        leader: {type: string, description: Empty if there is none.}
        desired: {$ref: "#/components/schemas/Names"}
        voters: {$ref: "#/components/schemas/Names"}
        learners: {$ref: "#/components/schemas/Names"}
        state: {type: string, enum: [settled, pending, moving, degraded, blocked]}
        reason: {type: string}
        uncounted: {type: boolean, description: "Its figures are not known. Its counts are then left out, and its bytes and rates mean nothing."}
        bytes: {type: integer}
        publish_rate: {type: number}
        deliver_rate: {type: number}
        down: {$ref: "#/components/schemas/Names", description: Those of its nodes that are down.}
        messages_dlx: {type: integer, description: Dead letters that it has yet to pass on. They are neither ready nor unacknowledged.}
        growth_rate: {type: number, description: "The change in the number of messages, a second. It is left out if the queue is uncounted."}
        messages_ready: {type: integer}
        messages_unacknowledged: {type: integer}
        consumers: {type: integer}
        oldest_message_seconds: {type: integer, description: About how long ago its oldest ready message was published.}
    Replicas:
      type: object
      properties:
        replicas: {type: array, items: {$ref: "#/components/schemas/Replica"}}
    Replica:
      type: object
      properties:
        vhost: {type: string}
        queue: {type: string}
        role: {type: string, enum: [leader, follower, learner]}
        voters: {$ref: "#/components/schemas/Names"}
        applied: {type: integer}
        bytes: {type: integer}
    Explained:
      type: object
      properties:
        queue: {$ref: "#/components/schemas/Queue"}
        copies: {type: array, items: {$ref: "#/components/schemas/ExplainedCopy"}}
        next: {type: string, description: "The next step, or why it waits."}
        remedy: {type: string, description: "What an operator can do, if it is blocked."}
        recent: {type: array, items: {$ref: "#/components/schemas/ExplainedEvent"}}
        drops: {$ref: "#/components/schemas/Drops"}
    ExplainedCopy:
      type: object
      properties:
        node: {type: string}
        rack: {type: string}
        zone: {type: string}
        role: {type: string, enum: [leader, follower, learner, none]}
        desired: {type: boolean}
        answered: {type: boolean, description: The numbers mean nothing without it.}
        down: {type: boolean}
        term: {type: integer}
        last_index: {type: integer}
        lag: {type: integer, description: In log entries.}
        lacking_bytes: {type: integer, description: Roughly how much of its messages it has yet to fetch or repair.}
    ExplainedEvent:
      type: object
      properties:
        time: {type: string, format: date-time}
        text: {type: string}
    Drops:
      type: object
      properties:
        drops: {type: array, items: {$ref: "#/components/schemas/Drop"}}
        waiting:
          type: array
          description: The ten queues with the most dead letters that are yet to be passed on. It is left out if there are none, with `name`, and if the metadata does not answer.
          items: {type: object, properties: {vhost: {type: string}, name: {type: string}, messages_dlx: {type: integer}}}
        complete_since: {type: string, format: date-time, description: "When a node last started, left or forgot some counts. What happened before may be counted only in part."}
        left_out: {$ref: "#/components/schemas/Names", description: "The nodes whose counts are missing: they are down, did not answer, or run an older release."}
        has_more: {type: boolean, description: The limit has cut the list.}
    Drop:
      type: object
      properties:
        vhost: {type: string}
        kind: {type: string, enum: [queue, exchange]}
        name: {type: string}
        reason: {type: string, description: See docs/runbooks/missing-messages.md.}
        explanation: {type: string}
        dropped: {type: integer, description: Messages that are gone.}
        dead_lettered: {type: integer, description: Messages that were kept for a dead-letter exchange or the quarantine.}
        refused: {type: integer, description: "Publishes that were returned, nacked or failed."}
        first: {type: string, format: date-time}
        last: {type: string, format: date-time}
        client: {$ref: "#/components/schemas/Client", description: "The last that published, rejected, purged or deleted."}
        routing_key: {type: string, description: That of the last publish.}
    Client:
      type: object
      properties:
        user: {type: string, description: "It is empty for an administrator's HTTP request, and for Drover's own work."}
        connection: {type: string, description: Its name under /api/connections. It is left out for the HTTP API.}
        user_provided_name: {type: string, description: "Its connection_name, container ID or client ID."}
    Top:
      type: object
      properties:
        of: {type: string}
        by: {type: string}
        rows: {type: array, items: {$ref: "#/components/schemas/TopRow"}}
        complete_since: {type: string, format: date-time, description: "When a node last started, left or forgot some counts. What happened before may be counted only in part."}
        left_out: {$ref: "#/components/schemas/Names", description: "The nodes whose counts are missing: they are down, did not answer, or run an older release."}
        has_more: {type: boolean, description: The limit has cut the list.}
    TopRow:
      type: object
      properties:
        vhost: {type: string}
        name: {type: string}
        channel: {type: integer}
        node: {type: string}
        protocol: {type: string, description: It is left out for AMQP 0-9-1.}
        client: {$ref: "#/components/schemas/Client", description: "That connection, or a recent one of that user or to that exchange."}
        rates: {type: object, additionalProperties: {type: number}, description: "A second, over the last 5 to 10 s. docs/internals/counters.md lists the keys."}
        totals: {type: object, additionalProperties: {type: integer}}
    Drains:
      type: object
      properties:
        drains: {type: array, items: {$ref: "#/components/schemas/DrainRecord"}}
    DrainRecord:
      type: object
      properties:
        id: {type: integer}
        kind: {type: string, enum: [drain, repair]}
        state: {type: string, enum: [running, done, cancelled]}
        nodes: {$ref: "#/components/schemas/Names"}
        began_unix_ms: {type: integer}
        ms: {type: integer, description: "How long it took, or has so far."}
        partial: {type: boolean, description: It was under way when its record began.}
        final: {type: boolean, description: "It is set 3 s after the end, when the nodes have reported their clients' latency."}
        copies: {type: integer}
        copies_left: {type: integer}
        bytes: {type: integer, description: "What the nodes stored at the start, or -1 if that is not known."}
        p99_before_ms: {type: number, description: "The median, over the minute before, of the confirm p99 on the worst node. Zero is none."}
        worst_p99_before_ms: {type: number}
        worst_p99_ms: {type: number, description: Its peak from the start until the record is final.}
        waits:
          type: array
          items: {type: object, properties: {for: {type: string}, ms: {type: integer}}}
        samples:
          type: array
          items:
            type: object
            properties:
              ms: {type: integer, description: "Since the start. Those before it have only a p99."}
              copies_left: {type: integer}
              bytes_left: {type: integer, description: "For all the cluster's moves."}
              p99_ms: {type: number}
        step_ms: {type: integer}
    Audit:
      type: object
      properties:
        entries: {type: array, items: {$ref: "#/components/schemas/AuditEntry"}}
    AuditEntry:
      type: object
      properties:
        time: {type: string, format: date-time}
        by: {type: string, description: "user@address"}
        action: {type: string}
        nodes: {$ref: "#/components/schemas/Names"}
    Preview:
      type: object
      properties:
        draining: {$ref: "#/components/schemas/Names"}
        queues: {type: integer}
        copies: {type: integer}
        bytes: {type: integer}
        moves_paused: {type: boolean, description: The drain would wait until moves are resumed.}
        begun: {type: boolean, description: None of the nodes is still active.}
        estimated_seconds: {type: number, description: A rough guide.}
        fits: {type: boolean, description: False if no node has room for some copies. The drain would be refused.}
        missing_bytes: {type: integer, description: The size of those copies.}
        shared_racks: {$ref: "#/components/schemas/BlockedQueues", description: "The queues that would have a majority in one rack or zone, and do not now."}
        shared_racks_total: {type: integer}
        shared_zones: {type: boolean, description: Some of those queues would have a majority in one zone.}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodePreview"}}
        blocked: {$ref: "#/components/schemas/BlockedQueues"}
        blockers: {$ref: "#/components/schemas/Blockers"}
    NodePreview:
      type: object
      properties:
        name: {type: string}
        rack: {type: string}
        zone: {type: string}
        copies_before: {type: integer}
        copies_after: {type: integer}
        disk_bytes: {type: integer, description: 0 if the node has not reported it.}
        disk_used_bytes_after: {type: integer}
    StopVerdict:
      type: object
      properties:
        safe: {type: boolean}
        nodes: {$ref: "#/components/schemas/Names"}
        metadata: {type: boolean, description: The metadata group would lose its majority.}
        queues: {$ref: "#/components/schemas/BlockedQueues"}
        queues_total: {type: integer}
        blockers: {$ref: "#/components/schemas/Blockers"}
        temporary_queues: {type: integer, description: Unreplicated queues there. They do not affect `safe`.}
        leased: {type: boolean, description: The nodes now have the lease that was asked for. None is given before cluster version 3.}
        leaseholders: {$ref: "#/components/schemas/Names"}
