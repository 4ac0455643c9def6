"""The rules for what listings and the status say of idle queues. They work out from the clients' record what each queue held."""
import collections

from times import NEVER, at

TRANSIT = 2  # seconds for which a delivery may be counted before its client has read it


def bounds(stays, since, until):
    """How many of the stays lasted from since until then for certain, and how many may have touched that time.

    A stay is (earliest start, latest start, earliest end, latest end)."""
    return sum(b < since and until < c for _, b, c, _ in stays), sum(a < until and since < d for a, _, _, d in stays)


class IdleJudge:
    def __init__(self, judge):
        self.j, self.kind, self.check = judge, judge.kind, judge.check

    def ended(self, session):
        return self.j.end.get(session, {"t": NEVER})["t"]

    def lateness(self):
        """Timers may be late by as long as all machines were off, and a second more."""
        cuts = [span for spans in self.j.away.values() for span in spans if span[2] == "power"]
        return [(h["t"], 1 + max(b - a for a, b, _ in cuts if a < h["t"] < b)) for h in self.kind["hazard"] if h["rule"] == "power-loss"]

    def stay(self, q, m, late):
        """When a message was in a queue, or None if it never was. An ack was undone if its message came again."""
        j, traits = self.j, self.j.traits.get(q, {})
        copies = j.copies.get((q, m.id), [])
        if "source" in traits:
            if not (source := self.stay(traits["source"], m, late)):
                return None
            start = source[2:]
        elif m.saved() or copies or "ttl" in traits:
            start = m.sent, min([m.confirmed, *[d["t"] for d in copies]])
        else:
            return None
        if ttl := traits.get("ttl"):
            due = start[1] + ttl
            return *start, m.sent + ttl, due + sum(seconds for t, seconds in late if t < due)
        settles = [e["t"] for e in j.story.get(q, []) if e["e"] == "settle" and e["id"] == m.id and e["how"] != "requeue"]
        return *start, min(settles, default=NEVER), settles[-1] if settles and settles[-1] > copies[-1]["t"] else NEVER

    def holds(self, q):
        """When each delivery was unsettled. A queue may take back what a frozen node holds."""
        story = self.j.story.get(q, [])
        settled = {(e["s"], e["tag"]): e["t"] for e in story if e["e"] == "settle"}
        for d in story:
            if d["e"] == "deliver":
                end = settled.get((d["s"], d["tag"]), self.ended(d["s"]))
                frozen = [a for a, b, _ in self.j.away.get(self.j.node[d["s"]], []) if d["t"] < b]
                yield d["t"] - TRANSIT, d["t"], min([end, *frozen]), end

    def judge_listings(self):
        """At rest every count is known, and exact but for what changed in the last seconds. Amid faults it may be left out, or be as old as the last rest."""
        if not self.kind["listing"] or not self.kind["finished"]:
            return
        j, late, consumers = self.j, self.lateness(), collections.defaultdict(list)
        for e in self.kind["subscribe"]:
            consumers[e["q"]].append((e["t"], e["t"], self.ended(e["s"]), self.ended(e["s"])))
        for q in j.traits:
            stays, holds = [stay for m in j.sent_to[q] if (stay := self.stay(q, m, late))], list(self.holds(q))
            for e in self.kind["listing"]:
                messages, ready, unacked, consuming = counts = e["counts"].get(q, [None] * 4)
                where = f"{e['node']} listed {q} at {at(e['t'])} with"
                self.check("idle-listed", q in e["counts"], f"{e['node']} did not list {q} at {at(e['t'])}")
                if messages is None and not e["at_rest"]:
                    continue
                self.check("idle-counts", None not in counts and messages == ready + unacked, f"{where} the counts {counts}", weight=0)
                figures = [("messages", messages, stays), ("unacknowledged", unacked, holds), ("consumers", consuming, consumers[q])]
                for what, count, spans in figures if e["at_rest"] else figures[:1]:
                    least, most = bounds(spans, e["since"], e["t"])
                    self.check("idle-counts", count is None or least <= count <= most, f"{where} {count} {what}, of at least {least} and at most {most}", weight=least == most)

    def judge_expiry(self):
        """A queue that nobody uses stays for its time, and then goes. The wait may start again once the cluster has recovered from a fault."""
        for e in self.kind["expiring"]:
            for listing in [x for x in self.kind["listing"] if x["t0"] > e["t"]]:
                there = [q for q in e["queues"] if q in listing["counts"]]
                if listing["t"] < e["t0"] + e["seconds"]:
                    self.check("idle-expiry", there == e["queues"], f"at {at(listing['t'])} only {len(there)} of {e['queues'][0]} and its like were left, before their time")
                faults = [b for a, b, _ in self.j.faults() if a < listing["t"]]
                recovered = min([r["t"] for r in self.kind["rest"] if r["t"] > max(faults)], default=NEVER) if faults else 0
                if listing["at_rest"] and max(e["t"], recovered) + e["seconds"] < listing["since"]:
                    self.check("idle-expiry", not there, f"{there[:3]}, unused since {at(e['t'])}, had not expired at {at(listing['t'])}")

    def judge_standbys(self):
        """While nothing fails and no consumer leaves, the single active consumer stays the same."""
        for e in [e for e in self.kind["undisturbed"] if e["rule"] == "idle-wakes"]:
            for q in [q for q, traits in self.j.traits.items() if traits.get("active")]:
                served = {d["s"] for d in self.j.story[q] if d["e"] == "deliver" and e["t0"] < d["t"] < e["t"] < self.ended(d["s"])}
                self.check("idle-active", len(served) < 2, f"{q} served the sessions {sorted(served)} between {at(e['t0'])} and {at(e['t'])}", weight=len(served))

    def judge_claims(self):
        """Once the status says drained or converged, a live leaver has no copy, and each queue has three voters elsewhere, which have their copies.

        Only converged says that nothing moves. After drained, a move among the nodes that stay may list both its old and its new copy as voters."""
        for e in self.kind["claim"]:
            said, leavers = f"{e['at']} said {' and '.join(e['said'])} at {at(e['t0'])}, but", e["leavers"]
            lists = {n: copies for n, copies in e["copies"].items() if copies is not None}
            for n, live in leavers.items():
                self.check("idle-done", not (live and lists.get(n)), f"{said} {n} had {len(lists.get(n, []))} copies", weight=n in lists)
            sound = {n: copies for n, copies in lists.items() if n not in e["rolled_back"]}
            excused = len({*self.j.away, *e["copies"]} - {*sound, *leavers})
            for q in self.j.traits:
                found = {n: copies[q] for n, copies in sound.items() if q in copies and n not in leavers}
                holds = len(found) + excused >= 3
                if leaders := [c for c in found.values() if c[0] == "leader"]:
                    voters = set(max(leaders, key=lambda c: c[2])[1])
                    holds &= len(voters - (set(sound) - set(found))) >= 3 and not voters & set(leavers)
                    holds &= "converged" not in e["said"] or (len(voters) == 3 and set(found) <= voters)
                self.check("idle-done", holds, lambda q=q, found=found, said=said: f"{said} the nodes had of {q}: {found}")
