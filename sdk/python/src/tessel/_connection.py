"""One HTTP connection. It never resends, follows a redirect or uses a proxy."""

import contextlib
import http.client
import io
import socket
import ssl
import struct
import sys
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any, cast

from ._trust import Peer, Trust, peer_of

_PIECE_BYTES = 1 << 16
_NO_LINGER = struct.pack("hh" if sys.platform == "win32" else "ii", 1, 0)


@dataclass(frozen=True)
class Address:
    text: str
    host: str
    port: int


@dataclass(frozen=True)
class Patience:
    """When an exchange gives up."""

    silence: float
    """How many seconds the server may take or give no byte."""
    end: float
    """By time.monotonic."""
    is_alive: Callable[[], bool] = lambda: False
    """Asked in a silence, which it ends."""

    def seconds(self, most: float) -> float:
        left = min(most, self.end - time.monotonic())
        if left <= 0:
            raise TimeoutError("no answer came in time")
        return left


class Connection:
    def __init__(self, address: Address, trust: Trust | None, patience: Patience) -> None:
        self.address = address
        self._trust = trust
        self._peer: Peer | None = None
        self._patience = patience
        self._socket = socket.create_connection((address.host, address.port), patience.seconds(patience.silence))
        try:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            # Closing then drops what is unsent, so that a request which a cut has held up cannot arrive long after.
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)
            if trust:
                self._socket = secured = trust.context().wrap_socket(self._socket, server_hostname=trust.server_name)
                self._peer = peer_of(secured)
                self._check_peer()
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        self._socket.close()

    def is_sound(self) -> bool:
        """Says whether an idle connection can be used. One that the server has closed would leave a request in doubt for nothing."""
        with contextlib.suppress(OSError):
            self._check_peer()
            self._socket.setblocking(False)
            try:
                self._socket.recv(1)
            except (BlockingIOError, ssl.SSLWantReadError):
                return True
        return False

    def exchange(self, path: str, headers: Mapping[str, str], body: bytes | None, patience: Patience) -> http.client.HTTPResponse:
        """Sends a POST, or with no body a GET, and reads the head of its answer."""
        self._patience = patience
        lines = [f"{'GET' if body is None else 'POST'} {path} HTTP/1.1", f"Host: {self.address.text}"]
        lines += [f"{name}: {value}" for name, value in headers.items()]
        if body is not None:
            lines += ["Content-Type: application/json", f"Content-Length: {len(body)}"]
        unsent = memoryview("\r\n".join([*lines, "", ""]).encode("ascii") + (body or b""))
        while unsent:
            self._socket.settimeout(patience.seconds(patience.silence))
            unsent = unsent[self._socket.send(unsent[:_PIECE_BYTES]) :]
        response = http.client.HTTPResponse(cast(socket.socket, _Reader(self._receive)))
        response.begin()
        return response

    def _check_peer(self) -> None:
        if self._trust and self._peer and not self._trust.believes(self._peer):
            raise ConnectionError("the server's credential is revoked, or has expired")

    def _receive(self, into: memoryview) -> int:
        patience, heard = self._patience, time.monotonic()
        while True:
            self._check_peer()
            self._socket.settimeout(patience.seconds(min(patience.silence / 3, heard + patience.silence - time.monotonic())))
            try:
                return self._socket.recv_into(into)
            except TimeoutError:
                if patience.is_alive():
                    heard = time.monotonic()


class _Reader(io.RawIOBase):
    """Stands in for a socket under HTTPResponse, which could not go on after a timeout of its own."""

    def __init__(self, receive: Callable[[memoryview], int]) -> None:
        self._receive = receive

    def makefile(self, _mode: str) -> io.BufferedIOBase:
        return io.BufferedReader(self, _PIECE_BYTES)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._receive(buffer)
