%% Moves every quorum queue off some RabbitMQ nodes, from inside the cluster.
%%
%% It calls what `rabbitmq-queues grow` and `shrink` call, but for many queues at once, and repeats a step that fails.
%% Raft says who a queue's members are, since the metadata can lag. See journal/beside-rabbitmq.md.
-module(retire).
-export([run/2]).

-define(COPIES, 3).

%% Prints its figures. A queue that does not end with three voters on staying nodes is an error.
run(Leaving, Workers) ->
    Queues = rabbit_amqqueue:list(),
    Moves = plan(Queues, Leaving),
    Began = os:system_time(millisecond),
    Failures = lists:append(each(fun({Name, Wanted}) -> move(Name, Wanted, []) end, Moves, Workers)),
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

%% Maps over moves, so many at a time. Each runs on its newest node, to spread the work.
each(Fun, Moves, Workers) ->
    {First, Rest} = lists:split(min(Workers, length(Moves)), Moves),
    Start = fun({_, [Node | _]} = Move) -> spawn_monitor(Node, fun() -> exit({done, Fun(Move)}) end) end,
    lists:foreach(Start, First),
    Results = [begin Result = await(), Start(Move), Result end || Move <- Rest],
    Results ++ [await() || _ <- First].

await() ->
    receive {'DOWN', _, process, _, Reason} -> {done, Result} = Reason, Result end.

%% Takes steps until the queue is on the wanted nodes, and returns the kinds of those that failed.
move(Name, Wanted, Failures) ->
    {ok, Q} = rabbit_amqqueue:lookup(Name),
    case try step(Q, Wanted) catch _:Reason -> {crash, Reason} end of
        done -> Failures;
        {_, ok} -> move(Name, Wanted, Failures);
        {Step, Error} ->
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
