"""The part of the judge that reads single answers."""

import hashlib
import math
import re
from urllib.parse import parse_qsl, urlsplit

from brackets import judge_alert, parameters, unsigned
from conditions import ABSENT, GRACE_EPOCHS, witness_quorum
from evidence import judge_bound, judge_history, judge_reports
from record import is_genuine, outcomes_in, page_text, reading_text, verifies

PAGE_EPOCHS, PAGES_RESUME_EPOCHS = 72, 24
DUE_MS, HEALED_MS = 1000, 30_000


def brief(body):
    """An answer, cut down to what a person needs."""
    if isinstance(body, list):
        return f"{len(body)} items" + (f", from {brief(body[0])} to {brief(body[-1])}" if body else "")
    names = ("epoch", "status", "level_mm", "generation", "error")
    return " ".join(f"{it}={body[it]}" for it in names if it in body) if isinstance(body, dict) else str(body)[:80]


class Answers:
    def is_fit(self, name, reach, since, until):
        """Whether a server was a member, and not out, all that time."""
        world = self.world
        epochs = range(world.epoch_at(reach, since), world.epoch_at(reach, until) + 1)
        return all(world.is_member(name, reach, it) and not world.is_out(name, reach, it) for it in epochs)

    def can_fetch(self, name, reach, since, until):
        """A station that has left learns over HTTP, so the rule that cuts off the relays cuts it off too."""
        world, relays = self.world, [it for it, node in self.nodes.items() if node.role == "relay"]
        epochs = range(world.epoch_at(reach, since), world.epoch_at(reach, until) + 1)
        return not any(world.is_out(name, reach, it) for it in epochs) and not any(
            world.was(it, ("cut",), since - GRACE_EPOCHS * self.period, until) for it in relays)

    def is_renewed(self, name, reach, t):
        """Whether a server is still out after it lost its disk."""
        world = self.world
        lost = max((it for it in world.disks[name] if it < t), default=None)
        epochs = range(world.epoch_at(reach, lost), world.epoch_at(reach, t) + 1) if lost else None
        return bool(lost) and all(world.is_out(name, reach, it) for it in epochs)

    def met_starting(self, answer, reach):
        """A client whose connection breaks asks again, so a server that was killed meanwhile may give the answer."""
        name, sent = answer["node"], answer["sent"]
        return self.world.is_starting(name, reach, sent) or self.world.was(name, ("dead",), sent, answer["t"])

    def can_confirm(self, answer, reach):
        """Whether the server could ask a quorum of witnesses about the present."""
        span = answer["sent"], answer["t"]
        return self.is_fit(answer["node"], reach, *span) and self.world.has_witnesses(reach, *span)

    def describe(self, answer, more=""):
        return lambda: (f"{answer['node']} at {self.when(answer['sent'])}: {answer['path']} gave "
                        f"{answer['status']} {brief(answer['body'])} {more}")

    def judge_answer(self, answer):
        url, body, status, evidence = urlsplit(answer["path"]), answer["body"], answer["status"], self.describe(answer)
        if answer.get("is_bad"):
            is_refusal = 400 <= status < 500 and isinstance(body, dict) and "error" in body
            return self.check(27, is_refusal, "a bad request was not refused as it should be", evidence)
        self.check(72, status < 500 or status == 503, "a server failed at a question", evidence)
        if url.path.endswith("/history.csv"):
            return judge_history(self, answer, url.path.split("/")[3])
        if url.path.startswith("/v1/"):
            self.judge_caching(answer, url)
        if url.path.startswith("/alerts/") and status == 200:
            self.judge_copy(answer)
            judge_alert(self, body, evidence)
        if url.path == "/healthz":
            return self.judge_health(answer)
        if url.path == "/v1/latest":
            return self.judge_all_latest(answer)
        if url.path == "/v1/reaches":
            for it in body:
                first = self.reaches[it["reach"]]
                self.check(6, it["public_key"] == first["public_key"], "the key changed", evidence)
                is_same = it | {"closed_from": None} == first | {"closed_from": None}  # P127 judges that.
                self.check(25, is_same, "servers disagree about a reach", evidence)
            for reach in self.nodes[answer["node"]].reaches:
                self.judge_owed(answer, reach, 25, any(it["reach"] == reach for it in body))
            return
        reach, rest = (re.findall(r"^/v1/reaches/(r\d+)/(.*)", url.path) or [(None, None)])[0]
        if reach not in self.reaches:
            return
        if status == 404 and self.nodes[answer["node"]].t > self.world.tick(reach, self.world.closed_from[reach]):
            return  # A witness that joins after a closing never serves that reach.
        for it in outcomes_in(body):
            self.judge_outcome(answer["node"], reach, it, evidence, answer["t"])
        if rest == "key.pem" or rest == "roster" and status != 503:
            self.judge_owed(answer, reach, 25 if rest == "key.pem" else 26, status == 200)
        if status == 503 and rest in ("roster", "epochs") and not outcomes_in(body):
            epoch = self.world.epoch_at(reach, answer["t"])
            cannot_know = self.met_starting(answer, reach) or rest == "roster" and not self.can_confirm(answer, reach)
            self.check(26 if rest == "roster" else 23, cannot_know, "a server that had caught up put a question off",
                       evidence, self.world.excuse_signing(reach, epoch))
        elif rest == "key.pem" and status == 200:
            self.check(6, self.reaches[reach]["public_key"] in body.replace("\n", ""), "the key changed", evidence)
        elif rest == "latest":
            self.judge_latest(answer, reach)
        elif rest == "roster" and status == 200:
            self.judge_roster(answer, reach)
        elif rest.endswith("/reports"):
            judge_reports(self, answer, reach, int(rest.split("/")[1]))
        elif rest.startswith("epochs/"):
            self.judge_one(answer, reach, int(rest.split("/")[1]))
        elif rest == "epochs":
            self.judge_range(answer, reach, {name: int(it) for name, it in parse_qsl(url.query)})
        elif rest.startswith("pages") and status == 200:
            self.judge_pages(answer, reach, body if isinstance(body, list) else [body])

    def judge_copy(self, answer):
        """The documents let two copies of an alert carry different signatures of one reading, each valid."""
        body = answer["body"]
        first = self.alerts.setdefault(re.search("<identifier>([^<]*)", body)[1], body)
        is_resigned = unsigned(first) == unsigned(body) and all(
            is_genuine(self.reaches["r01"]["public_key"], parameters(it) | {"status": "signed"}) for it in (first, body))
        self.check(97, first == body, "two messages share an identifier", self.describe(answer),
                   "they differ only in which valid signature they carry" if is_resigned and first != body else None)

    def judge_owed(self, answer, reach, promise, is_given):
        """What a server that is in must give, once the reach has signed."""
        if reach in self.reaches and self.newest_due(reach, answer["sent"]) > 0 and self.is_fit(
                answer["node"], reach, answer["sent"], answer["t"]) and not self.met_starting(answer, reach):
            self.check(promise, is_given, "a server that is in withheld its key or roster", self.describe(answer))

    def judge_caching(self, answer, url):
        body, evidence = answer["body"], self.describe(answer, f"with {answer['cache']}")
        if answer["status"] != 200 or any(it["status"] == "unknown" for it in outcomes_in(body)):
            return self.check(28, answer["cache"] == "no-store", "a refusal or `unknown` may be cached", evidence)
        longest_ms = 1000 * max(map(int, re.findall(r"age=(\d+)", answer["cache"] or "")), default=0)
        is_final = bool(re.search(r"/epochs/\d+$|/key.pem$", url.path))
        if url.query and (reach := url.path.split("/")[3]) in self.reaches:
            asked, first = {name: int(it) for name, it in parse_qsl(url.query)}, self.reaches[reach]["first_epoch"]
            ends = [it["page"]["last_epoch"] if "page" in it else it["epoch"] for it in body]
            is_final = max(ends, default=first - 1) >= min(asked["to"], asked["from"] + 999)
        self.check(28, is_final or longest_ms <= 2 * self.period, "an answer that can still change may be cached for long", evidence)

    def judge_outcome(self, name, reach, it, evidence, t):
        judge_bound(self, name, reach, it, t)
        is_sound = it["reach"] == reach and it["time_ms"] == self.world.tick(reach, it["epoch"])
        if it["status"] == "signed":
            is_sound = is_sound and is_genuine(self.reaches[reach]["public_key"], it)
        self.check(10, is_sound, "an honest server gave an outcome that does not verify", evidence)
        if it["status"] == "signed":
            datum = (self.world.scale(reach, it["epoch"]) or {}).get("datum")
            self.check(121, it.get("datum") == datum, "a reading does not name its datum", evidence)
        if it.get("undecided"):
            is_closed = it["status"] == "unknown" and self.world.tick(reach, it["epoch"]) < t
            self.check(118, is_closed, "an outcome that is known, or still to come, is undecided", evidence)
        if self.nodes[name].role == "relay" and self.world.standing(reach, it["epoch"]).lying_witnesses:
            is_true = is_sound and not (it["status"] == "missed" and (reach, it["epoch"]) in self.saved)
            self.check(30, is_true, "a relay passed on a lie", evidence, self.world.excuse_final(reach, it["epoch"]))

    def judge_one(self, answer, reach, epoch):
        world, status, body = self.world, answer["status"], answer["body"]
        said = body.get("status", str(status)) if isinstance(body, dict) else None
        may_not_know = status == 503 and self.met_starting(answer, reach)
        is_formed = (status, said) in ((200, "signed"), (200, "missed"), (503, "unknown"), (404, "404"))
        self.check(22, (is_formed or may_not_know and said == "503") and body.get("epoch", epoch) == epoch,
                   "an outcome is ill-formed", self.describe(answer))
        said = "unknown" if said == "503" else said
        if epoch >= world.closed_from[reach]:
            is_denied = status == 404 or said == "unknown" and (may_not_know or not self.can_confirm(answer, reach))
            return self.check(127, is_denied, "an epoch after the closing was not a 404", self.describe(answer))
        has_ended = answer["sent"] > world.tick(reach, epoch + 1) + 5
        is_early = answer["t"] < world.tick(reach, epoch + 1) - 5 and not any(
            self.world.settled_at.get((reach, it), math.inf) < answer["t"] + 500 for it in (epoch + 1, epoch + 2))
        if epoch < self.reaches[reach]["first_epoch"]:
            self.check(22, status == 404 or may_not_know, "an epoch before the first was not a 404", self.describe(answer))
        elif has_ended:
            self.check(22, status != 404, "an epoch that had ended was a 404", self.describe(answer))
        elif is_early:
            self.check(22, said != "unknown" or may_not_know or not self.can_confirm(answer, reach),
                       "an epoch that was open was `unknown`", self.describe(answer))
        self.judge_saved(answer, reach, epoch, said)

    def judge_range(self, answer, reach, asked):
        world, epochs = self.world, [it["epoch"] for it in outcomes_in(answer["body"])]
        first = max(asked["from"], self.reaches[reach]["first_epoch"])
        least = min(asked["to"], world.epoch_at(reach, answer["sent"] - 5) - 1, first + 999, world.closed_from[reach] - 1)
        least = max(least, first - 1)
        is_whole = epochs == list(range(first, first + len(epochs))) and least < first + len(epochs) <= max(asked["to"] + 1, first)
        self.check(23, answer["status"] == 200 and is_whole, "a range has the wrong epochs", self.describe(answer))
        for it in outcomes_in(answer["body"]):
            self.judge_saved(answer, reach, it["epoch"], it["status"])

    def judge_saved(self, answer, reach, epoch, said):
        """One server's word on one epoch: `signed`, `missed`, `unknown` or `404`."""
        world, name, sent = self.world, answer["node"], answer["sent"]
        role, saved, asked_in = self.nodes[name].role, self.saved.get((reach, epoch)), world.epoch_at(reach, sent)
        is_fit, has_left = self.is_fit(name, reach, sent, answer["t"]), world.has_left(name, reach, asked_in)
        is_idle = has_left and self.can_fetch(name, reach, sent, answer["t"])
        is_due, excuse = sent > world.tick(reach, epoch + 1) + DUE_MS, world.excuse_final(reach, epoch)

        def evidence():
            origin = f", which {saved.node} gave signed at {self.when(saved.t)}" if saved else ""
            return f"{name} at {self.when(sent)}: {said} for {reach} epoch {epoch}{origin}"

        served = [it for it in self.served.get((name, reach, epoch), []) if it < sent]
        if served and not any(served[-1] < it < answer["t"] for it in world.disks[name]):
            if world.was(name, ("dead",), served[-1], sent):
                alone = role == "relay" and not world.standing(reach, asked_in).witnesses_up
                for promise in [31 if alone else 13] + [135] * (role != "station" and bool(self.lines["crowd"])):
                    self.check(promise, said in ("signed", "missed"), "a crash made a server forget", evidence)
        if sent > world.tick(reach, epoch + 1) + 5000 and world.quiet_for(sent) > HEALED_MS:
            if (is_fit or is_idle and role == "station") and self.reaches[reach]["first_epoch"] <= epoch < world.closed_from[reach]:
                is_settled = said in ("signed", "missed") or said == "unknown" and (reach, epoch) in self.undecided
                for promise in (16, 130) if world.was_overloaded(reach, epoch) else (16,):
                    self.check(promise, is_settled, "no outcome 30 s after the last fault" + " at a leaver" * has_left, evidence,
                               world.excuse_signing(reach, epoch))
        if not saved or saved.t > sent:
            return
        started = world.started_at(name, sent)
        if world.tick(reach, epoch + 1) + DUE_MS < started and saved.t < started and not world.was(name, ("dead",), sent, answer["t"]):
            if any(started < it["sent"] and it["t"] < sent for it in self.healthy[name]):
                self.check(29, said == "signed", "a server was healthy without a reading from before its start", evidence,
                           excuse or self.excuse_hoarded(reach, epoch))
        if self.is_renewed(name, reach, sent):
            self.check(12, said in ("signed", "unknown"), "a server that lost its disk denied a reading", evidence, excuse)
        if is_fit and is_due:
            self.check(17, said == "signed", f"a saved reading was {said} after it was due", evidence,
                       excuse or (None if said == "missed" else world.excuse_live(reach, asked_in)))
        if role == "station" and (is_fit or is_idle or said != "unknown"):
            if said == "unknown":
                excuse = excuse or world.excuse_live(reach, asked_in) or (None if is_due else "less than 1 s after the deadline")
            who = "a station that has left" if has_left else "an honest station"
            self.check(3, said == "signed", f"{who} said {said} of a saved reading", evidence, excuse)

    def judge_latest(self, answer, reach):
        name, sent = answer["node"], answer["sent"]
        given, due = answer["body"].get("epoch") if answer["status"] == 200 else None, self.newest_due(reach, sent)
        may_not_know = not given and self.world.is_starting(name, reach, sent)
        if given:
            due_then = self.newest_due(reach, self.world.started_at(name, sent))
            self.check(12, given >= due_then, "a server gave a `latest` that was stale when it started",
                       self.describe(answer, f"though {due_then} was due"),
                       self.world.excuse_final(reach, due_then) or self.excuse_hoarded(reach, due_then))
        if self.is_fit(name, reach, sent, answer["t"]) and due > 0 and not may_not_know:
            self.check(24, (given or 0) >= due, "`latest` is not the newest", self.describe(answer, f"though {due} was due"),
                       self.world.excuse_live(reach, self.world.epoch_at(reach, sent)))
        newest = self.newest[name, reach]
        _, since, before = next((it for it in reversed(newest) if it[0] < sent), (0, 0, 0))
        if given and given >= (newest[-1][2] if newest else 0):
            newest.append((answer["t"], answer["sent"], given))
        if any(since < it < answer["t"] for it in self.world.disks[name]):
            self.check(12, not given or given >= before, "a server that lost its disk gave an old `latest`",
                       self.describe(answer, f"though it had given {before} itself"), self.world.excuse_final(reach, before))
        elif given:
            self.check(4, given >= before, "`latest` went back", self.describe(answer, f"after {before}"))

    def judge_all_latest(self, answer):
        """The list may trail by a second."""
        name, evidence = answer["node"], self.describe(answer)
        listed = {it["reach"]: it["latest"] for it in answer["body"]} if answer["status"] == 200 else {}
        for reach in self.reaches:
            if it := listed.get(reach):
                self.check(134, it["status"] == "signed", "a latest level is no reading", evidence)
                self.judge_outcome(name, reach, it, evidence, answer["t"])
            since = answer["sent"] - DUE_MS
            due = self.newest_due(reach, since)
            if due > 0 and self.is_fit(name, reach, since, answer["t"]) and not self.world.is_starting(name, reach, since):
                self.check(134, (it or {}).get("epoch", 0) >= due, "the list of latest levels trails",
                           self.describe(answer, f"with {brief(it)} for {reach}, though {due} was due"),
                           self.world.excuse_live(reach, self.world.epoch_at(reach, since))
                           or self.world.excuse_live(reach, self.world.epoch_at(reach, answer["sent"])))

    def excuse_hoarded(self, reach, epoch):
        """A reading that was signed past the bounds may be with the liars alone."""
        is_hoarded = (reach, epoch) in self.saved and self.nodes[self.saved[reach, epoch].node].liar
        return self.world.excuse_live(reach, epoch) if is_hoarded else None

    def judge_roster(self, answer, reach):
        world, name, roster = self.world, answer["node"], answer["body"]
        self.check(46, roster == world.rosters[reach][roster["generation"]], "two rosters of one generation",
                   self.describe(answer))
        earliest = world.roster(reach, world.epoch_at(reach, answer["sent"] - 5))["generation"]
        latest = world.roster(reach, world.epoch_at(reach, answer["t"] + 5))["generation"]
        evidence = self.describe(answer, f"though generation {earliest} was in force")
        epoch, generation = world.epoch_at(reach, answer["sent"]), roster["generation"]
        excuse = world.excuse_final(reach, epoch)
        given = max((it for (of, it), t in self.roster_given.items() if of == reach and t < answer["sent"]), default=0)
        self.check(26, given <= generation <= latest, "a roster came early, or after a newer one", evidence, excuse)
        self.check(26, earliest <= generation, "a roster was given after the date of the next", evidence,
                   excuse or (None if world.standing(reach, epoch).has_witnesses else "too few witnesses up"))
        started = world.epoch_at(reach, world.started_at(name, answer["sent"]) - 5)
        self.check(12, roster["generation"] >= world.roster(reach, started)["generation"],
                   "a server gave a roster that was old when it started", evidence, world.excuse_final(reach, started))

    def judge_health(self, answer):
        world, node, sent = self.world, self.nodes[answer["node"]], answer["sent"]
        reach = node.reaches[0]
        if answer["status"] == 200:
            self.healthy[node.name].append(answer)
        if reach not in self.reaches or world.quiet_for(sent) < HEALED_MS:
            return
        epoch = world.epoch_at(reach, sent)
        if epoch < self.reaches[reach]["first_epoch"]:
            return  # P33 bounds the founding.
        if self.is_fit(node.name, reach, sent, answer["t"] + 3 * self.period):
            self.check(29, answer["status"] == 200, "a server is unhealthy 30 s after the last fault",
                       self.describe(answer), world.excuse_signing(reach, epoch) or self.excuse_unpaged(node.name, reach, epoch))
        elif node.role == "station" and world.has_left(node.name, reach, epoch - 2):
            self.check(29, answer["status"] == 503, "a station that has left is healthy", self.describe(answer))

    def excuse_unpaged(self, name, reach, epoch):
        """A server that starts anew lacks the whole history until a page lists the epochs that a recovery left open."""
        first, started = self.reaches[reach]["first_epoch"], self.world.started_at(name, self.world.tick(reach, epoch))
        for it in (it for it in self.lines["recovery"] if it["sent"] < started):
            recovered = self.world.epoch_at(reach, it["t"])
            page_end = recovered + (first - recovered) % PAGE_EPOCHS
            if recovered <= epoch <= max(page_end, recovered + PAGES_RESUME_EPOCHS) + GRACE_EPOCHS:
                return "a recovery left epochs open, and their page is not due"

    def judge_pages(self, answer, reach, pages):
        known = self.pages
        for signed in pages:
            page, text = signed["page"], page_text(signed["page"])
            if known.get((reach, page["first_epoch"]), (None,))[0] == signed:
                self.tally.add(50, True, "", "", None)
                continue
            epochs = range(page["first_epoch"], page["last_epoch"] + 1)
            undecided = page.get("undecided", [])
            signed_in = [it for it in epochs if (reach, it) in self.saved and it not in undecided]
            texts = b"".join(reading_text(self.saved[reach, it].outcome) for it in signed_in)
            before = known.get((reach, page["first_epoch"] - PAGE_EPOCHS))
            previous = "0" * 64 if page["first_epoch"] == self.reaches[reach]["first_epoch"] else before and before[1]
            is_genuine_page = verifies(self.reaches[reach]["public_key"], text, signed["signature"])
            self.check(50, is_genuine_page and len(epochs) == PAGE_EPOCHS and page["previous"] == (previous or page["previous"]),
                       "a page is forged, or not of the chain", self.describe(answer))
            self.check(50, page["missed"] == [it for it in epochs if it not in signed_in + undecided]
                       and page["readings"] == hashlib.sha256(texts).hexdigest(), "a page is not true of its epochs",
                       f"{answer['node']}: {reach} page {epochs[0]} calls {page['missed'][:9]} missed, of which "
                       f"{[it for it in page['missed'] if it in signed_in][:9]} were signed",
                       self.world.excuse_final(reach, epochs[-1]))
            twin = known.get((reach, epochs[0]))
            self.check(50, not twin or twin[0]["page"] == page, "two pages close the same epochs", self.describe(answer),
                       self.world.excuse_final(reach, epochs[-1]))
            self.check(89, is_genuine_page, "a page is not signed as a page", self.describe(answer))
            for epoch in undecided:
                self.judge_undecided(answer, reach, epoch)
            if before:
                convicted = {it["key"] for it in before[0]["page"]["stations"] if it["verdict"] == "equivocating"}
                self.check(85, all(it["verdict"] == "equivocating" for it in page["stations"] if it["key"] in convicted),
                           "an equivocator was cleared", self.describe(answer))
            if (reach, epochs[0]) not in known:
                self.judge_scores(reach, page, epochs)
            known[reach, epochs[0]] = signed, hashlib.sha256(text).hexdigest()

    def judge_undecided(self, answer, reach, epoch):
        world = self.world
        witnesses, now = world.standing(reach, epoch).witnesses, world.epoch_at(reach, answer["t"])
        left = [it for it in witnesses if not self.nodes[it].liar and world.is_member(it, reach, now)]
        is_settled = world.settled_at.get((reach, epoch), math.inf) < world.tick(reach, epoch + 1) + DUE_MS
        is_recovered = any(world.tick(reach, epoch) < it["t"] < answer["t"] for it in self.lines["recovery"])
        self.check(50, (is_recovered or len(left) < witness_quorum(len(witnesses))) and not is_settled,
                   "an epoch is undecided though the honest could settle it", f"{reach} epoch {epoch}, with {left}",
                   world.excuse_final(reach, epoch))

    def judge_scores(self, reach, page, epochs):
        world = self.world
        span = world.tick(reach, epochs[0]), world.tick(reach, epochs[-1] + 1)
        excuse = next(filter(None, (world.excuse_live(reach, it) for it in epochs)), None)
        honest, quorum = world.standing(reach, epochs[-1]).honest, world.standing(reach, epochs[-1]).quorum
        steady = [name for name in honest if self.is_fit(name, reach, span[0], span[1] + 3 * self.period)]
        if len(steady) >= quorum and all((reach, it) in self.published for it in epochs):
            self.check(85, page["opinions"] >= quorum, "the scorecard was blocked",
                       f"{reach} page {epochs[0]}: {page['opinions']} opinions, of {len(steady)} honest and in", excuse)
        faults = {it["node"]: it["verdict"] for it in self.lines["gauge"] if it["t"] < span[1]}
        is_first = epochs[0] == self.reaches[reach]["first_epoch"]
        for grade in page["stations"]:
            name, evidence = grade["name"], f"{reach} page {epochs[0]}: {grade}"
            if name in faults:
                may_wait = is_first and faults[name] != "silent" and grade["verdict"] == "not judged"
                self.check(55, grade["verdict"] == faults[name] or may_wait, f"a gauge that is {faults[name]} was not called so",
                           evidence, excuse)
                continue
            if self.nodes[name].liar or page["opinions"] < quorum:
                continue
            if world.was_all_along(name, ABSENT, span[0] + 10 * self.period, span[1]) and self.nodes[name].t < span[0]:
                self.check(55, grade["verdict"] == "silent", "a dead station was not flagged", evidence, excuse)
            elif sum(world.is_out(name, reach, it) for it in epochs) < PAGE_EPOCHS // 3:
                self.check(54, grade["verdict"] in ("sound", "not judged"), "a sound gauge was flagged", evidence, excuse)
                self.check(98, grade["verdict"] != "not judged", "a gauge that follows the honest was not judged", evidence, excuse)
