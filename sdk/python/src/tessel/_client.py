"""The client's calls."""

import math
import os
import re
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from datetime import datetime
from pathlib import Path
from typing import Literal, Self
from urllib.parse import quote, urlencode

from . import _messages as messages
from ._errors import Again, OutcomeUnknown, Refusal
from ._json import Body, encode
from ._messages import Commitment, CommitmentState, Description, Entry, FeedPage, Receipt, Reported, State, Summary
from ._pool import Pool
from ._servers import Question, Servers, refusal_in
from ._trust import Credential, Trust

_DEV_SERVERS = "127.0.0.1:7411,127.0.0.1:7412,127.0.0.1:7413"
_REFUSED_ALIKE = ("invalid", "too_large", "id_conflict", "retired")
"""Every attempt meets these alike. Of other refusals, only one that is in the journal speaks for an earlier attempt."""
_FORGOTTEN = ("superseded", "needs_date")
"""These say that the request may have run in steps that the site has lost."""
_SETTLED = ("FULFILLED", "CANCELLED")
_HOLDS_TIME = re.compile(r"[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f-]{21}|0[0-9a-hjkmnp-tv-z]{25}", re.IGNORECASE | re.ASCII)
"""A site reads the time in a UUIDv7 or a ULID, which may be earlier than this process knows."""
_MOST_UNSURE = 1 << 17
_MOST_WAIT = 60


class Client:
    """Calls a site over HTTP. It goes from server to server, and sends a request again only under the same id. Threads may share one."""

    def __init__(
        self,
        servers: str | Sequence[str] | None = None,
        *,
        credential: str | os.PathLike[str] | None = None,
        api_token: str | os.PathLike[str] | None = None,
        api_certificate: str | os.PathLike[str] | None = None,
        timeout: float = 30,
        inject_trace: Callable[[dict[str, str]], object] | None = None,
    ) -> None:
        """Makes no connection yet.

        servers: API addresses, as HOST:PORT. The default is TESSEL_SERVER, or else the servers of `tessel dev`.
        credential: the path of a credential, which turns TLS on. A file revocations.pem beside it is read too.
        api_token: the path of a tractor's file api-token. The token goes beyond loopback only with api_certificate.
        api_certificate: the path of a tractor's file api.crt, which turns TLS on, to that tractor alone.
        timeout: for how many seconds a call keeps trying.
        inject_trace: puts the caller's traceparent and tracestate in a dict, as opentelemetry.propagate.inject does.
        """
        if credential and api_certificate:
            raise ValueError("a client has a credential for servers, or a tractor's certificate, and not both")
        if not timeout > 0:
            raise ValueError(f"timeout is {timeout}; it must be above 0")
        if servers is None:
            servers = os.environ.get("TESSEL_SERVER") or _DEV_SERVERS
        trust = Credential(Path(credential)) if credential else Trust(Path(api_certificate)) if api_certificate else None
        self._pool = Pool(trust, _read_token(Path(api_token)) if api_token else None)
        self._servers = Servers(servers.split(",") if isinstance(servers, str) else servers, self._pool, timeout)
        self._inject_trace = inject_trace
        self._unsure = _Unsure()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes its connections, but lets calls that are under way end."""
        self._pool.close()

    def send(
        self,
        subject: str,
        command: str,
        data: object = None,
        *,
        request_id: str | None = None,
        first_sent: datetime | None = None,
        again: Again | None = None,
        queue_seconds: int = 0,
        await_settlement: float = 0,
    ) -> Receipt:
        """Runs a command. It raises Refusal if the request did not run or its handler refused it, and OutcomeUnknown if it may have run.

        data: bytes are sent as they are, and anything else but None as JSON.
        request_id: a retry with the same id gets the first result, even from another process. The default is a new one.
        first_sent: when that id was first sent. For a day after a loss, an id that is no UUIDv7 or ULID needs this.
        again: from a receipt or an OutcomeUnknown, in place of those two.
        queue_seconds: lets the request wait in the subject's inbox for so long, if it cannot be handled now.
        await_settlement: holds the receipt back until each commitment that the step opens is settled, for up to 60 seconds.
        """
        if not 0 <= await_settlement <= _MOST_WAIT:
            raise ValueError(f"await_settlement is {await_settlement}; it must be from 0 to {_MOST_WAIT} seconds")
        if again and (request_id not in (None, again.request_id) or first_sent):
            raise ValueError("again has the request's id and time already")
        is_retry = bool(again or first_sent)
        again = again or Again(_new_id() if request_id is None else request_id, _unix_ms(first_sent) if first_sent else None)
        again = self._dated(subject, again)
        request = {
            "command": command,
            "data_base64": encode(data),
            "request_id": again.request_id,
            "first_sent_unix_ms": again.first_sent_unix_ms or 0,
            "queue_seconds": queue_seconds,
        }
        headers = self._trace() | ({"Tessel-Dated-By-Client": "true"} if again.dated_by_client else {})
        question = Question(_path("subjects", subject), _is_receipt, request, headers, await_settlement)
        try:
            body, may_have_run = self._servers.call(question)
        except BaseException:  # Such as Ctrl-C, after which the program may go on.
            self._unsure.add(subject, again)
            raise
        code = body.get("code")
        decided = code is None or "position" in body or code in _REFUSED_ALIKE
        unknown = not decided and bool(may_have_run or is_retry or code in _FORGOTTEN or self._unsure.get(subject, again.request_id))
        if unknown or (decided and not _is_final(body)):
            self._unsure.add(subject, again)
        if unknown:
            raise OutcomeUnknown(again, refusal_in(body))
        if code:
            raise refusal_in(body)
        return messages.receipt_of(body, again)

    def outcome(self, subject: str, request_id: str) -> Receipt | None:
        """Says how an earlier request stands, or gives None if the site has no record of it. It raises that request's Refusal too."""
        body = self._find(Question(_path("outcomes", subject, request_id=request_id), lambda body: "status" in body))
        if body and body["status"] in ("REFUSED", "UNKNOWN"):
            refusal = refusal_in(body | body["refusal"])
            raise refusal if body["status"] == "REFUSED" else OutcomeUnknown(Again(request_id), refusal)
        return messages.receipt_of(body, Again(request_id)) if body else None

    def state(self, subject: str, *, provisional: bool = False) -> State | None:
        """Reads a subject's saved state, or gives None if it has no journal. With `provisional` a tractor gives its own, offline too."""
        body = self._find(Question(_path("state", subject, provisional=provisional), lambda body: "position" in body))
        return messages.state_of(body) if body else None

    def describe(self, subject: str) -> Description | None:
        """Says who a subject is and what it owes, or gives None if there is no such subject."""
        body = self._find(Question(_path("subjects", subject), lambda body: "subject" in body))
        return messages.description_of(body) if body else None

    def commitment(self, subject: str, commitment_id: str) -> Commitment | None:
        """Reads one commitment, settled or not, or gives None if there is no such one."""
        body = self._find(Question(_path(f"commitments/{_escaped(commitment_id)}/of", subject), lambda body: "id" in body))
        return messages.commitment_of(body) if body else None

    def journal(self, subject: str, *, after: int = 0, after_hash: str = "") -> Iterator[Entry]:
        """Gives the entries after a position, at least up to where the journal was at first. To resume, pass the last one's hash too."""
        head = math.inf
        while after < head:
            page = self._servers.ask(Question(_path("journal", subject, after=after, after_hash=after_hash), _is_page_of("head")))
            head = min(head, int(page.get("head", 0)))
            for linked in page.get("entries", []):
                entry = messages.entry_of(subject, linked)
                after, after_hash = entry.position, entry.hash
                yield entry

    def follow(self, subject: str, *, after: int = 0, after_hash: str = "") -> Iterator[Entry]:
        """Is `journal` without an end. It has no gap or repeat, whichever servers fail."""

        def path() -> str:
            return _path("follow", subject, after=after, after_hash=after_hash)

        for page in self._servers.stream(path, _is_page_of("head"), endless=True):
            for linked in page.get("entries", []):
                entry = messages.entry_of(subject, linked)
                after, after_hash = entry.position, entry.hash
                yield entry

    def feed(
        self, cursor: str = "", *, site: str = "", kinds: Sequence[str] = (), from_now: bool = False, until_caught_up: bool = False
    ) -> Iterator[FeedPage]:
        """Gives all that a site saves after a cursor, with no gap or repeat, whichever servers fail. A quiet second gives an empty page."""

        def path() -> str:
            return _path("feed", cursor=cursor, site=site, kinds=kinds, from_now=from_now and not cursor, until_caught_up=until_caught_up)

        for body in self._servers.stream(path, lambda body: "cursor" in body, endless=not until_caught_up):
            page = messages.feed_page_of(body)
            cursor = page.cursor
            yield page
            if until_caught_up and page.caught_up:
                return

    def subjects(
        self, *, site: str = "", kind: str = "", name_prefix: str = "", labels: Mapping[str, str] | None = None, late: bool = False
    ) -> Iterator[Summary]:
        """Lists a site's subjects that pass all of the filters."""
        pairs = [f"{name}={value}" for name, value in (labels or {}).items()]
        return map(messages.summary_of, self._list("subjects", site=site, kind=kind, name_prefix=name_prefix, labels=pairs, late=late))

    def commitments(
        self,
        subject: str = "",
        *,
        site: str = "",
        states: Sequence[CommitmentState] = (),
        kind: str = "",
        action: str = "",
        key: str = "",
        overdue: bool = False,
    ) -> Iterator[Commitment]:
        """Lists a subject's commitments, or a site's, that pass all of the filters."""
        found = self._list("commitments", subject=subject, site=site, states=states, kind=kind, action=action, key=key, overdue=overdue)
        return map(messages.commitment_of, found)

    def report(self, token: str, outcome: Literal["DONE", "FAILED", "WORKING"], *, reason: str = "", data: object = None) -> Reported:
        """Reports on accepted work, and says whether that is no longer wanted. It is safe to repeat."""
        request = {"token": token, "outcome": outcome, "reason": reason, "data_base64": encode(data)}
        return messages.reported_of(self._servers.ask(Question("/v1/commitments/report", _is_reported, request)))

    def _dated(self, subject: str, given: Again) -> Again:
        """A site that has lost steps must be able to tell whether the request may be among them."""
        if not given.request_id:
            raise ValueError("a request's id must not be empty")
        if given.first_sent_unix_ms:
            return given
        if earlier := self._unsure.get(subject, given.request_id):
            return earlier
        return given if _HOLDS_TIME.fullmatch(given.request_id) else Again(given.request_id, time.time_ns() // 10**6, dated_by_client=True)

    def _trace(self) -> dict[str, str]:
        carrier: dict[str, str] = {}
        if self._inject_trace:
            self._inject_trace(carrier)
        return {
            name: text for name in ("traceparent", "tracestate") if (text := carrier.get(name)) and text.isascii() and text.isprintable()
        }

    def _find(self, question: Question) -> Body | None:
        try:
            return self._servers.ask(question)
        except Refusal as refusal:
            if refusal.code == "not_found":
                return None
            raise

    def _list(self, what: str, /, **filters: object) -> Iterator[Body]:
        token = ""
        while True:
            page = self._servers.ask(Question(_path(what, None, **filters, page_token=token), _is_page_of(what, "next_page_token")))
            yield from page.get(what, [])
            if not (token := page.get("next_page_token", "")):
                return


class _Unsure:
    """The requests that may have run, and whose results were not final. A retry under the id alone is then as safe as one with `again`."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._recent: dict[tuple[str, str], Again] = {}
        self._older: dict[tuple[str, str], Again] = {}

    def add(self, subject: str, again: Again) -> None:
        with self._lock:
            if len(self._recent) >= _MOST_UNSURE:
                self._older, self._recent = self._recent, {}
            self._recent[subject, again.request_id] = again

    def get(self, subject: str, request_id: str) -> Again | None:
        with self._lock:
            return self._recent.get((subject, request_id)) or self._older.get((subject, request_id))


def _escaped(text: str) -> str:
    return quote(text, safe="")


def _path(route: str, subject: str | None = None, /, **query: object) -> str:
    if subject == "":
        raise ValueError("a subject is SITE/KIND/NAME, and not empty")
    given = {name: "true" if value is True else value for name, value in query.items() if value}
    return f"/v1/{route}" + (f"/{_escaped(subject)}" if subject else "") + (f"?{urlencode(given, doseq=True)}" if given else "")


def _is_receipt(body: Body) -> bool:
    return body.get("status") in ("SAVED", "QUEUED", "PROVISIONAL")


def _is_reported(body: Body) -> bool:
    return body.get("state") in (*_SETTLED, "OPEN", "IN_DOUBT") or body.get("pending") is True or body.get("provisional") is True


def _is_page_of(*fields: str) -> Callable[[Body], bool]:
    """An empty page has no fields, but for a note that history has expired."""
    return lambda body: body.keys() <= {"some_expired"} or any(name in body for name in fields)


def _is_final(body: Body) -> bool:
    if "code" in body:
        return not body["retry_after_ms"] and "provisional_run" not in body
    return body["status"] == "SAVED" and all(each.get("state") in _SETTLED for each in body.get("settlements", []))


def _unix_ms(moment: datetime) -> int:
    if moment.utcoffset() is None:
        raise ValueError("first_sent needs a time zone, as in datetime.now(UTC)")
    return math.floor(moment.timestamp() * 1000)


def _new_id() -> str:
    """A UUIDv7."""
    stamp = f"{time.time_ns() // 10**6:012x}"
    return f"{stamp[:8]}-{stamp[8:]}-7{str(uuid.uuid4())[15:]}"


def _read_token(path: Path) -> str:
    token = path.read_text("utf-8-sig", errors="replace").strip()
    if not re.fullmatch(r"[\w.~+/-]{20,256}=*", token, re.ASCII):
        raise ValueError(f"{path} does not hold a tractor's API token")
    return token
