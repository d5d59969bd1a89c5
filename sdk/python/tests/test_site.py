"""The client against three real servers with TLS. It needs `tessel` on the PATH, and all of 127.0.0.0/8, as on Linux."""

import random
import subprocess
import tempfile
import threading
import time
import unittest
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import islice
from pathlib import Path
from queue import Queue
from typing import Any

from tessel import Client, Refusal

PATIENCE = 120
TRACE = {"traceparent": "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"}


class Crane(BaseHTTPRequestHandler):
    calls: "Queue[Message]" = Queue()

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        self.calls.put(self.headers)
        self.send_response(202 if self.path == "/drive" else 200)
        self.end_headers()
        self.wfile.write(b'{"lifted":true}')

    def log_message(self, *_: object) -> None:
        pass


def events(*data: object) -> dict[str, Any]:
    return {"events": [{"type": "noted", "data": each} for each in data]}


def in_background(work: Callable[[Any], Any], given: object) -> "Queue[Any]":
    """A follower that never ends must not keep a failed test from ending."""
    result: Queue[Any] = Queue()
    threading.Thread(target=lambda: result.put(work(given)), daemon=True).start()
    return result


class SiteTest(unittest.TestCase):
    def tessel(self, *args: str) -> None:
        subprocess.run(["tessel", *args], cwd=self.folder, check=True, stdout=subprocess.DEVNULL)

    def start(self, n: int) -> "subprocess.Popen[bytes]":
        server = subprocess.Popen(["tessel", "serve", "--log-level=error", "-c", f"tessel-cluster/yard/s{n}/tessel.yaml"], cwd=self.folder)
        self.addCleanup(server.wait)
        self.addCleanup(server.kill)
        return server

    def setUp(self) -> None:
        crane = ThreadingHTTPServer(("127.0.0.1", 0), Crane)
        threading.Thread(target=crane.serve_forever, args=(0.01,)).start()
        self.addCleanup(crane.server_close)
        self.addCleanup(crane.shutdown)
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        subnet = f"127.{random.randint(1, 250)}.{random.randint(0, 250)}"
        self.tessel("cluster", "init", "--operator", "kim", "--site", f"yard={subnet}.1,{subnet}.2,{subnet}.3")
        url = f"http://127.0.0.1:{crane.server_port}"
        for settings in self.folder.glob("tessel-cluster/yard/*/tessel.yaml"):
            targets = f"lift: {{url: '{url}/lift', repeat: harmless}}, drive: {{url: '{url}/drive', report_within: 1h, repeat: harmless}}"
            settings.write_text(f"{settings.read_text()}shards: 3\ntargets: {{{targets}}}\n")
        self.tessel("server", "found", "-c", "tessel-cluster/yard/s1/tessel.yaml")
        self.servers = [self.start(n) for n in (1, 2, 3)]
        self.addresses = [f"{subnet}.{n}:7411" for n in (1, 2, 3)]
        self.credential = self.folder / "tessel-cluster/operator.pem"
        self.client = self.enterContext(
            Client(self.addresses, credential=self.credential, timeout=PATIENCE, inject_trace=lambda carrier: carrier.update(TRACE))
        )

    def test_each_call(self) -> None:
        client, subject = self.client, "yard/log/../K 1?é#%/"
        reads = [client.state(subject), client.describe(subject), client.outcome(subject, "r"), client.commitment(subject, "c")]
        self.assertEqual(reads, [None] * 4)
        order = events({"kg": 2**64}) | {"commitments": [{"target": "lift", "data": 14}], "labels": {"vessel": "é=&"}}
        receipt = client.send(subject, "append", order, request_id="r+1 é", await_settlement=60)
        self.assertEqual([(each.state, each.answer) for each in receipt.settlements], [("FULFILLED", {"lifted": True})])
        self.assertEqual(Crane.calls.get()["traceparent"], TRACE["traceparent"])
        self.assertEqual(client.send(subject, "append", order, again=receipt.again).position, receipt.position)
        self.assertEqual(getattr(client.outcome(subject, "r+1 é"), "commitments", None), receipt.commitments)
        self.assertRaisesRegex(Refusal, "^id_conflict", client.send, subject, "append", events(1), again=receipt.again)
        self.assertRaisesRegex(
            Refusal, "^wrong_position", client.send, subject, "append", events(1) | {"expected_position": 0}, request_id="no"
        )
        self.assertRaisesRegex(Refusal, "^wrong_position", client.outcome, subject, "no")
        self.assertEqual(getattr(client.state(subject), "data", {})["events"], 1)

        first, *rest = client.journal(subject)
        self.assertEqual((first.events[0].data, first.trace), ({"kg": 2**64}, TRACE))
        self.assertEqual(list(client.journal(subject, after=1, after_hash=first.hash))[: len(rest)], rest)
        self.assertEqual([each.subject for each in client.subjects(labels={"vessel": "é=&"})], [subject])
        self.assertEqual([(each.action, each.data) for each in client.commitments(subject, states=["FULFILLED"])], [("lift", 14)])
        self.assertEqual(list(client.commitments(states=["IN_DOUBT", "CANCELLED"])), [])

        (drive,) = client.send(subject, "append", {"commitments": [{"target": "drive"}]}).commitments
        self.assertEqual([each.id for each in getattr(client.describe(subject), "owes", [])], [drive])
        while not (token := Crane.calls.get(timeout=PATIENCE)["Tessel-Token"]):
            pass
        client.report(token, "DONE", data=b"\xff")
        settled = next(
            each.settlement for _ in client.follow(subject) if (each := client.commitment(subject, drive)) and each.settlement is not None
        )
        self.assertEqual((settled.state, settled.answer), ("FULFILLED", b"\xff"))

        # More than a page of each.
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda n: client.send(f"yard/log/many/{n}", "append", events(n)), range(1001)))
        self.assertEqual(len({each.subject for each in client.subjects(name_prefix="many/")}), 1001)
        for _ in range(4):
            client.send("yard/log/large", "append", events("x" * 700_000))
        self.assertEqual(sum(len(entry.events) for entry in client.journal("yard/log/large")), 4)

        self.tessel("credential", "revoke", "s1")
        with Client(self.addresses[0], credential=self.credential, timeout=2) as wary:
            self.assertRaisesRegex(Refusal, "^unavailable", wary.describe, subject)
        with Client(self.addresses[1], credential=self.credential, timeout=PATIENCE) as wary:
            self.assertIsNotNone(wary.describe(subject))

    def test_nothing_is_lost_or_repeated_while_servers_die(self) -> None:
        client, stop = self.client, threading.Event()
        client.send("yard/log/0", "append", events("first"))

        def write(writer: int) -> list[str]:
            sent: list[str] = []
            while not stop.is_set():
                sent.append(f"{writer}.{len(sent)}")
                client.send(f"yard/log/{writer}", "append", events(sent[-1]))
                time.sleep(0.002)
            return sent

        def read(entries: Any) -> list[object]:
            notes = (event.data for entry in entries for event in entry.events)
            return list(iter(lambda: next(notes), "last"))

        self.addCleanup(stop.set)
        followed = in_background(read, client.follow("yard/log/0"))
        writers = [in_background(write, writer) for writer in range(4)]
        fed = in_background(read, (entry for page in client.feed() for entry in page.entries if entry.subject == "yard/log/1"))
        for n in (1, 2, 3):
            time.sleep(0.3)
            self.servers[n - 1].kill()
            self.servers[n - 1].wait()
            time.sleep(0.3)
            self.start(n)
            client.send("yard/log/between", "append", events(n))
        stop.set()
        sent = [writer.get(timeout=2 * PATIENCE) for writer in writers]
        for writer in (0, 1):
            client.send(f"yard/log/{writer}", "append", events("last"))
        self.assertEqual(followed.get(timeout=PATIENCE), ["first", *sent[0]])
        self.assertEqual(fed.get(timeout=PATIENCE), sent[1])
        everything = Counter(event.data for page in client.feed(until_caught_up=True) for entry in page.entries for event in entry.events)
        self.assertEqual({note: everything[note] for notes in sent for note in notes}, {note: 1 for notes in sent for note in notes})
        self.assertEqual([page.entries for page in islice(client.feed(from_now=True, kinds=["other"]), 1)], [[]])
