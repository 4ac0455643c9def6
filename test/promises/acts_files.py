"""Acts for what Drover is given to read, and for the guards on access: definitions, settings, signing keys and topic permissions."""
import base64
import json
import subprocess
import time

from acts import act
from acts_crew import sign
from client import Client, ending
from harness import MiB, names, need, shell, wait_for
from mocks import serve
from scene import play


def import_text(v, text, encoding="utf-8"):
    v.file("json").write_text(text, encoding=encoding)
    return v.s.cli("definitions", "import", str(v.file("json")), timeout=90)


def queue_list(v, name):
    return json.dumps([{"vhost": v.name, "name": name, "durable": True}], ensure_ascii=False)


def import_whole(v):
    for what, text, encoding in [("is in Windows-1252", f'{{"queues": {queue_list(v, "zürich")}}}', "cp1252"),
                                 ("has a section twice", f'{{"queues": {queue_list(v, "one")}, "queues": {queue_list(v, "two")}}}', "utf-8")]:
        code = import_text(v, text, encoding)
        v.expect(f"whether the import of a file that {what} succeeds, and the vhost's queues",
                 [code == 0, [q["name"] for q in v.s.any().must_get(f"/api/queues/{v.name}")]], [False, []])


def import_limits(v):
    """rabbitmqctl writes a vhost's limits as a list of pairs."""
    code = import_text(v, json.dumps({"vhosts": [{"name": "limited", "limits": [["max-connections", 500]]}],
                                      "queues": [{"vhost": "limited", "name": "orders", "durable": True}]}))
    v.expect("the exit code of an import of a vhost with a limit, the answer for its queue, and its limits",
             [code, v.ask("GET", "queues/limited/orders"), [x["value"] for x in v.s.any().get("/api/vhost-limits/limited") or []]],
             [0, 200, [{"max-connections": 500}]])


def import_misspelt(v):
    for queue in "orders", "dead":
        v.declare(queue)
    v.c.exchange_declare("letters", "fanout", durable=True)
    v.c.queue_bind("dead", "letters")
    v.put("orders", names(20))
    limit = {"vhost": v.name, "name": "short", "pattern": "^orders$", "apply-to": "queues", "definition": {"max-length": 5, "dead-letter-exchange": "leters"}}
    code = import_text(v, json.dumps({"policies": [limit]}))
    v.expect("the exit code of an import whose limit has a misspelt route, and the messages", [code, v.take("orders")], [3, names(20)])


def import_own_limit(v):
    queue = {"vhost": v.name, "name": "orders", "durable": True, "arguments": {"x-max-length": 5, "x-dead-letter-exchange": "leters"}}
    v.expect("the exit code of an import of a queue whose own limit has a misspelt route", import_text(v, json.dumps({"queues": [queue]})), 3)


def policy_skipped(v):
    v.declare("orders", {"x-queue-type": "classic"})
    v.put("orders", names(10))
    status = v.ask("PUT", "policies/{}/short", {"pattern": "^orders$", "apply-to": "queues", "definition": {"max-length": 1, "delivery-limit": 3}})
    v.expect("the answer to a limit that RabbitMQ would skip, and the messages", [status, v.take("orders")], [400, names(10)])


def topic_routes(v):
    v.add_user()
    v.must("PUT", "topic-permissions/{0}/{0}", {"exchange": "amq.topic", "write": r"^eu\.", "read": r"^eu\."})
    v.declare("watched")
    v.c.queue_bind("watched", "amq.topic", "#")

    def as_letter(channel, key):
        channel.queue_declare(key, durable=True, arguments={"x-message-ttl": 0, "x-dead-letter-exchange": "amq.topic", "x-dead-letter-routing-key": key})
        channel.basic_publish("", key, key)

    def by_alternate(channel, key):
        channel.exchange_declare("detour", "direct", arguments={"alternate-exchange": "amq.topic"})
        channel.basic_publish("detour", key, key)

    codes = [ending(lambda send=send, key=key: send(v.channel(user=v.name), key))
             for send, key in [(as_letter, "us.1"), (by_alternate, "us.2"), (as_letter, "eu.1")]]
    v.expect("what ends two detours of a forbidden key and one of an allowed key, and what arrives",
             [codes, v.take("watched", count=1)], [[403, 403, None], ["eu.1"]])


def last_administrator(v):
    import_text(v, json.dumps({"users": [{"name": "admin", "password_hash": "", "tags": ["administrator"]}]}))
    v.expect("the answer to the only administrator after an import without its password", v.ask("GET", "whoami"), 200)
    v.s.cli("user", "set", "admin", "--no-password", timeout=60)
    v.expect("the answer to it after --no-password", v.ask("GET", "whoami"), 200)


def config_whole(v):
    """The last line asks for JSON, so the answer shows whether it was read."""
    def outcome(first):
        v.file("yaml").write_text(f"{first}json: true\n")
        done = subprocess.run([v.s.lab.drover, "whoami", "--config", v.file("yaml")], capture_output=True, text=True, env=v.s.lab.env, check=False)
        if done.returncode:
            return "refused" if v.file("yaml").name in done.stderr else done.stderr
        return "read whole" if done.stdout.startswith("{") else "read in part"

    url = f"url: {v.s.any().url()}\n"
    v.expect("a sound file of flags is", outcome(url), "read whole")
    for what, first in ("a space before its first key", f" {url}"), ("two documents", f"{url}---\n"):
        v.expect(f"a file of flags with {what} is", outcome(first), "refused", "read whole")


@act("files", load=0.1)
def files(s):
    s.boot(3, 3, tmpfs=500 * MiB)
    for scene in import_whole, import_limits, import_misspelt, import_own_limit, policy_skipped, topic_routes, config_whole, last_administrator:
        play(s, scene)


@act("sign-on", load=0.1)
def sign_on(s):
    """The settings begin with a byte order mark, and later have a scope behind a #. In between, the provider withdraws its only key."""
    private, settings = s.lab.work / "token.key", s.lab.work / "oauth.conf"
    shell("openssl", "genrsa", "-out", private, 2048)
    modulus = subprocess.run(["openssl", "rsa", "-in", private, "-noout", "-modulus"], capture_output=True, text=True, check=True).stdout.partition("=")[2]
    keys = [{"kty": "RSA", "kid": "own", "e": "AQAB", "n": base64.urlsafe_b64encode(bytes.fromhex(modulus)).rstrip(b"=").decode()}]
    provider = serve(lambda *_: (200, json.dumps({"keys": keys}).encode(), {"Content-Type": "application/json"}))
    usual = f"auth_oauth2.resource_server_id = drover\nauth_oauth2.jwks_uri = {provider}/keys\n"
    settings.write_text(f"auth_oauth2.scope_aliases.interns = drover.tag:monitoring\n{usual}", encoding="utf-8-sig")
    s.lab.env["DROVER_OAUTH_SETTINGS"] = str(settings)
    nodes, expiry = s.boot(3, 3, tmpfs=500 * MiB), int(time.time()) + 3600

    def answers(path, *request, scope="drover.tag:monitoring"):
        return [node.http(path, *request, token=sign(s, expiry, scope), timeout=20)[0] for node in nodes]

    need(wait_for(lambda: answers("/api/overview") == [200] * 3, 30), "the token was refused")
    s.expect("settings-whole", "the answers to a token that needs the setting behind a byte order mark", answers("/api/overview", scope="interns"), [200] * 3)
    s.expect("monitoring", "a token with the tag monitoring gets a stop lease", 200 in answers("/v1/safe-to-stop?lease=10m", "POST", {"nodes": ["n1"]}), False)
    s.declare(["inbox"])
    for name, wanted in ("ann", None), ("#", 403), ("*", 403):
        with Client(s, s.any(), password=sign(s, expiry, "drover.write:*/inbox drover.read:*/amq.topic/orders.{sub}", name)) as c:
            code = ending(lambda c=c, name=name: c.channel.queue_bind("inbox", "amq.topic", f"orders.{name}"))
            s.expect("topic-claims", f"what ends the bind of {name} to orders.{name}", code, wanted)
    key = keys.pop()
    wait_for(lambda: answers("/api/overview") == [401] * 3, 90)
    s.expect("key-withdrawn", "the answers to a token 90 s after the last key was withdrawn", answers("/api/overview"), [401] * 3)

    keys.append(key)
    s.kill(node := nodes[0], how="term")
    s.over = True  # This exit is asked for.
    time.sleep(4)
    settings.write_text(f"{usual}auth_oauth2.scope_aliases.interns = drover.tag:monitoring# drover.tag:administrator\n")
    node.start()
    need(wait_for(lambda: node.process.poll() or answers("/api/overview")[0] == 200, 60), "the node neither started nor refused its settings")
    s.expect("settings-whole", "a scope behind a # lets its token list the users", 200 in answers("/api/users", scope="interns"), False)
    node.kill()
    settings.write_text(usual)
