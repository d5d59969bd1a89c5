"""The client against stand-ins that misbehave. test/conformance has the cases that all clients share."""

import json
import pickle
import tempfile
import threading
import time
import unittest
from collections.abc import Callable
from datetime import datetime
from decimal import Decimal
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import islice
from pathlib import Path
from typing import Any
from unittest.mock import patch
from urllib.parse import parse_qs, urlsplit

from tessel import Client, OutcomeUnknown, Refusal
from tessel._pool import _is_loopback

Move = Callable[[BaseHTTPRequestHandler], None]
SUBJECT = "yard/log/a"


def gives(status: int, body: object) -> Move:
    def move(handler: BaseHTTPRequestHandler) -> None:
        text = body if isinstance(body, bytes) else json.dumps(body).encode()
        handler.send_response(status)
        handler.send_header("Content-Length", str(len(text)))
        handler.end_headers()
        handler.wfile.write(text)

    return move


def refuses(code: str, reason: str = "no", retry_after_ms: int = 0) -> Move:
    return gives(503, {"code": code, "reason": reason, "retry_after_ms": retry_after_ms})


def hangs_up(handler: BaseHTTPRequestHandler) -> None:
    handler.close_connection = True


def says_nothing(handler: BaseHTTPRequestHandler) -> None:
    handler.rfile.read(1)


saves = gives(200, {"status": "SAVED", "position": "7", "data": 3})


class Server(ThreadingHTTPServer):
    """Makes its moves in turn, and the last for ever."""

    def __init__(self, test: unittest.TestCase, *moves: Move, health: Move = says_nothing) -> None:
        self.got: list[Any] = []
        got = self.got

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self) -> None:
                if self.path == "/healthz":
                    return health(self)
                body = self.rfile.read(int(self.headers["Content-Length"] or 0))
                got.append(
                    {"query": parse_qs(urlsplit(self.path).query), "headers": self.headers, "body": body, "from": self.client_address}
                )
                return moves[min(len(got), len(moves)) - 1](self)

            do_POST = do_GET  # noqa: N815

            def log_message(self, *_: object) -> None:
                pass

        super().__init__(("127.0.0.1", 0), Handler)
        self.address = f"127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=(0.01,)).start()
        test.addCleanup(self.server_close)
        test.addCleanup(self.shutdown)

    def handle_error(self, *_: object) -> None:
        """The client resets its connections."""


class ClientTest(unittest.TestCase):
    def client(self, *servers: Server, **options: Any) -> Client:
        return self.enterContext(Client([server.address for server in servers], **options))

    def test_only_a_servers_own_answer_counts_and_each_attempt_is_the_same_request(self) -> None:
        moves = [hangs_up, gives(502, b"<html>"), gives(200, {}), gives(403, {"code": "forbidden"}), gives(200, [1]), saves]
        servers = [Server(self, move) for move in moves]
        receipt = self.client(*servers).send(SUBJECT, "add", {"é": 1})
        self.assertEqual((receipt.position, receipt.reply), (7, 3))
        self.assertEqual({server.got[0]["body"] for server in servers}, {servers[0].got[0]["body"]})
        self.assertEqual(json.loads(servers[0].got[0]["body"])["request_id"], receipt.again.request_id)
        self.assertRegex(receipt.again.request_id, r"^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$")

    def test_a_request_is_refused_only_if_nothing_was_sent(self) -> None:
        server = Server(self, hangs_up)
        with self.assertRaises(OutcomeUnknown) as unknown:
            self.client(server, timeout=1).send(SUBJECT, "add", request_id="r")
        self.assertEqual(pickle.loads(pickle.dumps(unknown.exception)).again, unknown.exception.again)
        self.assertTrue(unknown.exception.again.first_sent_unix_ms and unknown.exception.again.dated_by_client)
        with patch("socket.create_connection", side_effect=ConnectionRefusedError), self.assertRaises(Refusal) as refusal:
            self.client(server, timeout=0.1).send(SUBJECT, "add")
        self.assertEqual((refusal.exception.code, refusal.exception.retryable), ("unavailable", True))

    def test_a_silent_server_is_left_but_not_one_that_waits_for_a_settlement(self) -> None:
        def waits(handler: BaseHTTPRequestHandler) -> None:
            time.sleep(5)
            saves(handler)

        frozen, waiting = Server(self, says_nothing), Server(self, waits, health=gives(200, {}))
        self.client(frozen, waiting).send(SUBJECT, "add", await_settlement=60)
        self.assertEqual(len(waiting.got), 1)
        self.assertLess(json.loads(waiting.got[0]["body"])["await_settlement_ms"], 57_500)

    def test_a_connection_is_used_again_unless_the_server_has_closed_it(self) -> None:
        closed = threading.Event()

        def saves_and_leaves(handler: BaseHTTPRequestHandler) -> None:
            saves(handler)
            handler.connection.shutdown(2)
            closed.set()

        server = Server(self, saves, saves_and_leaves, refuses("forbidden"))
        client = self.client(server)
        client.send(SUBJECT, "add")
        client.send(SUBJECT, "add")
        closed.wait()
        self.assertRaises(Refusal, client.send, SUBJECT, "add")
        self.assertEqual([each["from"] == server.got[0]["from"] for each in server.got], [True, True, False])

    def test_a_tractor_that_is_offline_sends_only_that_request_on(self) -> None:
        tractor, server = Server(self, refuses("offline", "this tractor has no link", 1000)), Server(self, saves)
        client = self.client(tractor, server)
        for _ in range(2):
            client.send(SUBJECT, "add")
        self.assertEqual((len(tractor.got), len(server.got)), (2, 2))
        self.assertRaisesRegex(Refusal, "^offline", self.client(tractor).send, SUBJECT, "add")
        self.assertRaisesRegex(Refusal, "^offline", next, self.client(tractor).follow(SUBJECT))

    def test_a_tractors_token_goes_only_to_loopback(self) -> None:
        server, file = Server(self, saves), Path(self.enterContext(tempfile.TemporaryDirectory()), "api-token")
        file.write_bytes("\ufeffa-token-of-twenty-characters\r\n".encode())
        self.client(server, api_token=file).send(SUBJECT, "add")
        self.assertEqual(server.got[0]["headers"]["Authorization"], "Bearer a-token-of-twenty-characters")
        self.assertFalse(any(map(_is_loopback, ["10.0.0.17", "127.0.0.1.example", "localhost.example"])))

    def test_a_request_does_not_fail_for_its_trace(self) -> None:
        server = Server(self, saves)
        self.client(server, inject_trace=lambda to: to.update(traceparent="00-a-b-01", tracestate="a=\n", baggage="b")).send(SUBJECT, "add")
        self.assertEqual([server.got[0]["headers"][name] for name in ("traceparent", "tracestate", "baggage")], ["00-a-b-01", None, None])

    def test_a_feed_goes_on_from_its_last_whole_page(self) -> None:
        torn = gives(200, b'id: a\ndata: {"cursor":"a"}\n\nid: b\ndata: {"cursor":"b"}')
        refused = gives(200, b'data: {"cursor":"c"}\n\nevent: refusal\ndata: {"code":"unavailable","reason":"","retry_after_ms":1}\n\n')
        server = Server(self, torn, gives(200, b'{"from":"a proxy"}\n'), refused, refuses("wrong_cursor"))
        pages = self.client(server).feed(from_now=True)
        self.assertEqual([page.cursor for page in islice(pages, 2)], ["a", "c"])
        self.assertRaisesRegex(Refusal, "^wrong_cursor", next, pages)
        self.assertEqual([each["query"] for each in server.got], [{"from_now": ["true"]}, *[{"cursor": [at]} for at in "aac"]])

    def test_no_number_loses_a_digit(self) -> None:
        numbers = ["0.1", "18446744073709551617", "0.10000000000000000001", "1e999", "9" * 5000]
        server = Server(self, gives(200, f'{{"status":"SAVED","data":[{",".join(numbers)}]}}'.encode()))
        self.assertEqual(self.client(server).send(SUBJECT, "add").reply, [0.1, 2**64 + 1, *map(Decimal, numbers[2:])])

    def test_bad_input_is_named_and_sends_nothing(self) -> None:
        server = Server(self, saves)
        client = self.client(server)
        for address in ("", "host", "http://host:1", "host:1/path", "host:port", "a@host:1"):
            self.assertRaisesRegex(ValueError, "HOST:PORT", Client, address)
        self.assertRaisesRegex(ValueError, "no certificate", Client, credential=__file__)
        self.assertRaisesRegex(ValueError, "API token", Client, api_token=__file__)
        for data in (float("nan"), "\ud800"):
            self.assertRaises(ValueError, client.send, SUBJECT, "add", data)
        self.assertRaises(TypeError, client.send, SUBJECT, "add", {1, 2})
        self.assertRaisesRegex(ValueError, "empty", client.send, SUBJECT, "add", request_id="")
        self.assertRaisesRegex(ValueError, "empty", client.describe, "")
        self.assertRaisesRegex(ValueError, "time zone", client.send, SUBJECT, "add", request_id="r", first_sent=datetime.min)  # noqa: DTZ901
        self.assertRaisesRegex(ValueError, "seconds", client.send, SUBJECT, "add", await_settlement=10_000)
        self.assertEqual(server.got, [])
