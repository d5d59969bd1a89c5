"""How a call gets to one of a site's servers, and back."""

import json
import math
import random
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from urllib.parse import urlsplit

from ._connection import Address, Patience
from ._errors import Refusal
from ._json import Body, parse
from ._pool import Broken, NotConnected, Pool

_PATIENCE = 3.0
"""How many seconds a first attempt's server may be silent. Each one that is gives the next twice as long."""
_MOST_STREAM_PATIENCE = 24.0
_SLOWEST_BYTES_A_SECOND = 25_000
"""A large request has longer, to cross two slow links."""
_FIRST_BACKOFF, _LAST_BACKOFF = 0.005, 1.0


@dataclass(frozen=True)
class Question:
    path: str
    is_answer: Callable[[Body], bool]
    """Tells a server's success from what a proxy may say in its place."""
    request: Body | None = None
    """Without one it is a GET."""
    headers: Mapping[str, str] = field(default_factory=dict)
    wait: float = 0
    """How many seconds the servers may wait for settlements, over all attempts."""


@dataclass(frozen=True)
class Heard:
    body: Body
    answered: bool = True
    """Otherwise the body is the client's own account of a failure."""
    silent: bool = False


class Servers:
    def __init__(self, addresses: Sequence[str], pool: Pool, timeout: float) -> None:
        if not addresses:
            raise ValueError("a client needs servers, as HOST:PORT")
        self._addresses = [_address_of(text.strip()) for text in addresses]
        self._pool = pool
        self._timeout = timeout
        self._current = 0

    def call(self, question: Question) -> tuple[Body, bool]:
        """Tries until it has a final answer or no more time. It gives the last one, and whether some attempt may have run."""
        wait_end = time.monotonic() + question.wait
        end = wait_end + self._timeout
        may_have_run, patience, backoff = False, _PATIENCE, _FIRST_BACKOFF
        # Once a tractor cannot forward it, the call goes round the others alone. That tractor may still take other calls.
        unforwarded: Body | None = None
        others = list(range(len(self._addresses)))
        while True:
            at = others[0] if unforwarded else self._current
            heard = self._attempt(self._addresses[at], question, patience, wait_end, end)
            code, retry_after = heard.body.get("code"), heard.body.get("retry_after_ms", 0) / 1000
            may_have_run = may_have_run or code == "unknown"
            others = [other for other in others if other != at]
            if _cannot_forward(heard.body):
                unforwarded = heard.body
            if unforwarded and (unforwarded is heard.body or (unforwarded["code"] == "offline" and not heard.answered)):
                if not others or time.monotonic() >= end:
                    return unforwarded, may_have_run
                continue
            if not retry_after or code == "offline":
                return heard.body, may_have_run
            others.append(at)
            if not unforwarded:
                self._current = (at + 1) % len(self._addresses)
            if heard.silent:
                patience *= 2
            pause, backoff = max(retry_after, backoff * random.random()), min(2 * backoff, _LAST_BACKOFF)
            if time.monotonic() + pause >= end:
                return heard.body, may_have_run
            time.sleep(pause)

    def ask(self, question: Question) -> Body:
        """Is `call` for what is safe to repeat. It raises a refusal."""
        body, _ = self.call(question)
        if "code" in body:
            raise refusal_in(body)
        return body

    def stream(self, path: Callable[[], str], is_page: Callable[[Body], bool], endless: bool) -> Iterator[Body]:
        """Gives the pages of a feed or of a followed journal, and asks the next server for `path()` whenever one fails.

        It gives up once it has had no page for the client's timeout, unless it is endless and has had one.
        """
        at, end = self._current, time.monotonic() + self._timeout
        patience, backoff, unforwarded = _PATIENCE, _FIRST_BACKOFF, set()
        while True:
            address, resumed = self._addresses[at], path()
            try:
                with self._pool.exchange(address, resumed, {}, None, Patience(patience, math.inf)) as response:
                    if response.status != 200:
                        heard = Heard(_body_of(response.status, response.read(), lambda _: False))
                    else:
                        for body in _pages(response):
                            if "code" in body:
                                heard = Heard(body)
                                break
                            if not is_page(body):
                                raise ValueError("the stream is not Tessel's")
                            yield body
                            patience, backoff = _PATIENCE, _FIRST_BACKOFF
                            end = math.inf if endless else time.monotonic() + self._timeout
                        else:
                            raise ConnectionError("the server ended the stream")
            except Broken as error:
                heard = _failure(address, error)
            refusal = refusal_in(heard.body)
            if _cannot_forward(heard.body):
                unforwarded.add(at)
            others_may_answer = _cannot_forward(heard.body) and len(unforwarded) < len(self._addresses)
            may_pass = refusal.retryable and (refusal.code != "offline" or end == math.inf)
            pause, backoff = max(heard.body.get("retry_after_ms", 0) / 1000, backoff * random.random()), min(2 * backoff, _LAST_BACKOFF)
            if not (may_pass or others_may_answer) or time.monotonic() + pause >= end:
                raise refusal
            if heard.silent:
                patience = min(2 * patience, _MOST_STREAM_PATIENCE)
            at = (at + 1) % len(self._addresses)
            time.sleep(pause)

    def _attempt(self, address: Address, question: Question, silence: float, wait_end: float, end: float) -> Heard:
        request, body = question.request, None
        if request is not None:
            if question.wait:
                request = {**request, "await_settlement_ms": max(math.ceil(1000 * (wait_end - time.monotonic())), 1)}
            body = json.dumps(request, ensure_ascii=False).encode()

        def is_waiting() -> bool:
            """A server that waits for settlements says nothing, just as a frozen one does."""
            return bool(question.wait) and time.monotonic() < wait_end + silence / 3 and self._is_alive(address, Patience(silence / 3, end))

        patience = Patience(silence + len(body or b"") / _SLOWEST_BYTES_A_SECOND, end, is_waiting)
        try:
            with self._pool.exchange(address, question.path, question.headers, body, patience) as response:
                return Heard(_body_of(response.status, response.read(), question.is_answer))
        except Broken as error:
            return _failure(address, error)

    def _is_alive(self, address: Address, patience: Patience) -> bool:
        try:
            with self._pool.exchange(address, "/healthz", {}, None, patience) as response:
                response.read()
        except Broken:
            return False
        return True


def refusal_in(body: Body) -> Refusal:
    return Refusal(body["code"], body.get("reason", ""), bool(body.get("retry_after_ms")), "provisional_run" in body)


def _address_of(text: str) -> Address:
    try:
        url = urlsplit(f"//{text}")
        if url.hostname and url.port and url.netloc == text and text.isascii() and "@" not in text:
            return Address(text, url.hostname, url.port)
    except ValueError:
        pass
    raise ValueError(f"a server's address is HOST:PORT, not {text!r}")


def _failure(address: Address, error: Exception) -> Heard:
    code = "unavailable" if isinstance(error, NotConnected) else "unknown"
    silent = isinstance(error, TimeoutError) or isinstance(error.__cause__, TimeoutError)
    return Heard({"code": code, "reason": f"{address.text}: {error}", "retry_after_ms": 1}, answered=False, silent=silent)


def _cannot_forward(body: Body) -> bool:
    """Only its words tell a tractor's refusal from a server's, which every other server would repeat."""
    code, reason = body.get("code"), str(body.get("reason", ""))
    if "position" in body:
        return False
    return reason.startswith("this tractor") if code == "offline" else code == "forbidden" and "tractor" in reason


def _body_of(status: int, text: bytes, is_answer: Callable[[Body], bool]) -> Body:
    """Raises ValueError unless a server gave it. A proxy's error may have a code too, and says nothing of whether the request ran."""
    stranger = ValueError(f"status {status} is not Tessel's answer: {text[:100].decode(errors='replace').strip()}")
    try:
        body = parse(text)
    except ValueError:
        raise stranger from None
    code, reason = body.get("code"), body.get("reason")
    if status in (200, 202):
        if "code" in body or not is_answer(body):
            raise stranger
    elif not (code and isinstance(code, str) and isinstance(reason, str) and isinstance(body.get("retry_after_ms"), int)):
        raise stranger
    elif code == "not_found" and "position" not in body and reason.startswith("there is no route"):
        # An older release says so of a call that it lacks, whatever subjects and commitments there are.
        return {"code": "unavailable", "reason": f"{reason} on this host, which may need an upgrade", "retry_after_ms": 100}
    return body


def _pages(lines: Iterator[bytes]) -> Iterator[Body]:
    """Reads a page or a refusal from each whole line of JSON, bare or as the data of a server-sent event."""
    for line in lines:
        text = line.removeprefix(b"data: ")
        if text.startswith(b"{") and text.endswith(b"\n"):
            body = parse(text)
            yield body.get("error", body)
