%% Moves every quorum queue off some RabbitMQ nodes, from inside the cluster.
%%
%% It calls what `rabbitmq-queues grow` and `shrink` call, but for many queues at once, and repeats a step that fails.
%% Raft says who a queue's members are, since the metadata can lag. See journal/beside-rabbitmq.md.
-module(retire).
-export([run/3]).

-define(COPIES, 3).

%% Prints its figures. A queue that does not end with three voters on staying nodes is an error.
run(Leaving, Workers, PatienceS) ->
    Queues = rabbit_amqqueue:list(),
    Moves = plan(Queues, Leaving),
    Began = os:system_time(millisecond),
    erlang:send_after(PatienceS * 1000, self(), out_of_patience),
    Failures = moves(Moves, #{}, Workers),
    Ended = os:system_time(millisecond),
    [] = [amqqueue:get_name(Q) || Q <- rabbit_amqqueue:list(), not is_clear_of(Q, Leaving)],
    Moved = length([N || Q <- Queues, N <- amqqueue:get_nodes(Q), lists:member(N, Leaving)]),
    Counts = [io_lib:format("~s:~b,", [F, length([F || G <- Failures, G == F])]) || F <- lists:usort(Failures)],
    io:format("began_ms=~b ended_ms=~b moved_copies=~b failed_steps=[~s]~n", [Began, Ended, Moved, string:trim(Counts, trailing, ",")]).

is_clear_of(Q, Leaving) ->
    {_, Members, Voters} = members(Q),
    Members == Voters andalso length(Voters -- Leaving) == ?COPIES andalso length(Voters) == ?COPIES.

%% Gives each leaving copy to the emptiest node that lacks the queue.
plan(Queues, Leaving) ->
    All = lists:flatmap(fun amqqueue:get_nodes/1, Queues),
    Copies = #{N => length([N || M <- All, M == N]) || N <- rabbit_nodes:list_running() -- Leaving},
    Affected = [Q || Q <- Queues, amqqueue:get_nodes(Q) -- Leaving /= amqqueue:get_nodes(Q)],
    {Wanted, _} = lists:mapfoldl(fun(Q, C) -> fill(amqqueue:get_nodes(Q) -- Leaving, C) end, Copies, Affected),
    lists:zip(lists:map(fun amqqueue:get_name/1, Affected), Wanted).

fill(Nodes, Copies) when length(Nodes) == ?COPIES ->
    {Nodes, Copies};
fill(Nodes, Copies) ->
    {Count, Node} = lists:min([{C, N} || N := C <- maps:without(Nodes, Copies)]),
    fill([Node | Nodes], Copies#{Node := Count + 1}).

%% Keeps so many moves running, each on its newest node, to spread the work.
moves([], Running, _) when map_size(Running) == 0 ->
    [];
moves([{Name, [Node | _] = Wanted} | Waiting], Running, Workers) when map_size(Running) < Workers ->
    {Pid, _} = spawn_monitor(Node, fun() -> exit({done, move(Name, Wanted, [])}) end),
    moves(Waiting, Running#{Pid => {os:system_time(second), Name, Wanted}}, Workers);
moves(Waiting, Running, Workers) ->
    receive
        {'DOWN', _, process, Pid, Reason} when is_map_key(Pid, Running) ->
            {done, Failures} = Reason,
            Failures ++ moves(Waiting, maps:remove(Pid, Running), Workers);
        out_of_patience ->
            io:format("unfinished: ~b waiting, ~b running~n", [length(Waiting), map_size(Running)]),
            [explain(Move, Pid) || {Move, Pid} <- lists:sublist(lists:sort([{M, P} || P := M <- Running]), 2)],
            exit(unfinished)
    end.

explain({Since, Name, Wanted}, Pid) ->
    {ok, Q} = rabbit_amqqueue:lookup(Name),
    {_, Stack} = erpc:call(node(Pid), erlang, process_info, [Pid, current_stacktrace]),
    io:format("~s for ~b s, to ~w, is ~W, in ~w; its last failure: ~W~n",
              [element(4, Name), os:system_time(second) - Since, Wanted, catch members(Q), 12, [F || {_, F, _, _} <- Stack],
               erpc:call(node(Pid), erlang, process_info, [Pid, {dictionary, failure}]), 14]).

%% Takes steps until the queue is on the wanted nodes, and returns the kinds of those that failed.
move(Name, Wanted, Failures) ->
    {ok, Q} = rabbit_amqqueue:lookup(Name),
    case try step(Q, Wanted) catch _:Reason -> {crash, Reason} end of
        done -> Failures;
        {_, ok} -> move(Name, Wanted, Failures);
        {Step, Error} ->
            put(failure, {Step, Error}),
            timer:sleep(20),
            move(Name, Wanted, [atom_to_list(Step) ++ "/" ++ kind(Error) | Failures])
    end.

%% As in Drover, a copy goes only once its successor votes, and a leader hands over before it goes.
step(Q, Wanted) ->
    {{RaName, LeaderNode} = Leader, Members, Voters} = members(Q),
    case {Wanted -- Members, Wanted -- Voters, lists:member(LeaderNode, Wanted), Members -- Wanted} of
        {[], [], true, []} -> done;
        {[], [], true, [Old | _]} -> {delete, rabbit_quorum_queue:delete_member(amqqueue:set_pid(Q, Leader), Old)};
        {[], [], false, _} -> {transfer, hand_over(Leader, {RaName, lists:last(Wanted)})};
        {[], _, _, _} -> {promote, timer:sleep(5)};
        {[New | _], _, _, _} -> {add, rabbit_quorum_queue:add_member(amqqueue:set_pid(Q, Leader), New, promotable)}
    end.

hand_over(Leader, Successor) ->
    case ra:transfer_leadership(Leader, Successor) of
        already_leader -> ok;
        Result -> Result
    end.

members(Q) ->
    {RaName, _} = Known = amqqueue:get_pid(Q),
    {ok, Info, Leader} = ra:members_info([Known | [{RaName, N} || N <- amqqueue:get_nodes(Q)]]),
    Voters = [N || {_, N} := #{voter_status := Status} <- Info, maps:get(membership, Status, voter) == voter],
    {Leader, lists:sort([N || {_, N} := _ <- Info]), lists:sort(Voters)}.

kind({Tag, Inner}) when Tag == error; Tag == badmatch -> kind(Inner);
kind(Error) when is_tuple(Error) -> kind(element(1, Error));
kind(Error) -> lists:flatten(io_lib:format("~W", [Error, 3])).
