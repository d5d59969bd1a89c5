"""Which servers a client believes: those of its credential's authority that have not expired, and are not known to be revoked."""

import base64
import contextlib
import re
import ssl
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

_NO_CHECK_TIME = 0x200000  # OpenSSL's X509_V_FLAG_NO_CHECK_TIME
_CERT_REVOKED = 23  # X509_V_ERR_CERT_REVOKED, which comes only after the list's signature has passed
_SEQUENCE = 0x30


@dataclass(frozen=True)
class Peer:
    serial: int
    expires: float


class Trust:
    """TLS to the one tractor that has a certificate's key."""

    server_name = "tractor.tessel.internal"

    def __init__(self, path: Path) -> None:
        self._path = path
        self._revoked: set[int] = set()
        self.context()

    def context(self) -> ssl.SSLContext:
        """Reads the file anew, so that it can be replaced."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(cadata=self._certificates())
        return context

    def believes(self, peer: Peer) -> bool:
        return peer.serial not in self._revoked and time.time() <= peer.expires

    def _certificates(self) -> bytes:
        found = _pem_blocks(self._path.read_bytes(), b"CERTIFICATE")
        if not found:
            raise ValueError(f"{self._path} holds no certificate in PEM form")
        return b"".join(found)


class Credential(Trust):
    """Mutual TLS to a cluster's servers. Its authority signs each list of revocations, so any server may be the bearer of one."""

    server_name = "server.tessel.internal"

    def __init__(self, path: Path) -> None:
        super().__init__(path)
        beside = path.with_name("revocations.pem")
        if beside.exists():
            try:
                self.learn(beside.read_bytes())
            except ValueError as error:
                raise ValueError(f"{beside}: {error}") from error

    def context(self) -> ssl.SSLContext:
        context = super().context()
        try:
            context.load_cert_chain(self._path)
        except ssl.SSLError as error:
            raise ValueError(f"{self._path} is not a credential, with a certificate and its key: {error}") from error
        return context

    def learn(self, pem: bytes) -> None:
        """Adds a list's serials to those of earlier ones, so that an old list takes nothing back."""
        lists = _pem_blocks(pem, b"X509 CRL")
        if not lists or not self._is_signed(lists[0]):
            raise ValueError("the list of revocations is not the authority's")
        signed = _der_values(_der_values(lists[0])[0][1])[0][1]
        # Its sequences are the algorithm, the issuer and the entries (RFC 5280, 5.1).
        for entries in [content for tag, content in _der_values(signed) if tag == _SEQUENCE][2:3]:
            self._revoked |= {int.from_bytes(_der_values(entry)[0][1]) for _, entry in _der_values(entries)}

    def _is_signed(self, crl: bytes) -> bool:
        """The standard library checks a list's signature only in a handshake. So the credential makes one with itself, in memory."""
        judge, caller = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), self.context()
        caller.check_hostname, caller.verify_mode = False, ssl.CERT_NONE
        judge.load_cert_chain(self._path)
        judge.load_verify_locations(cadata=self._certificates())
        judge.verify_mode = ssl.CERT_REQUIRED
        judge.verify_flags = ssl.VerifyFlags(ssl.VERIFY_CRL_CHECK_LEAF | _NO_CHECK_TIME)
        try:
            with tempfile.TemporaryDirectory() as folder:
                file = Path(folder, "list.pem")
                file.write_bytes(b"-----BEGIN X509 CRL-----\n" + base64.encodebytes(crl) + b"-----END X509 CRL-----\n")
                judge.load_verify_locations(file)
            there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
            calling, judging = caller.wrap_bio(back, there), judge.wrap_bio(there, back, server_side=True)
            for _ in range(3):
                with contextlib.suppress(ssl.SSLWantReadError):
                    calling.do_handshake()
                with contextlib.suppress(ssl.SSLWantReadError):
                    judging.do_handshake()
                    return True
        except ssl.SSLCertVerificationError as error:
            return error.verify_code == _CERT_REVOKED
        except ssl.SSLError:
            pass
        return False


def peer_of(connection: ssl.SSLSocket) -> Peer:
    certificate = connection.getpeercert() or {}
    return Peer(int(str(certificate["serialNumber"]), 16), ssl.cert_time_to_seconds(str(certificate["notAfter"])))


def _pem_blocks(text: bytes, label: bytes) -> list[bytes]:
    return [base64.b64decode(block) for block in re.findall(rb"-----BEGIN " + label + rb"-----([^-]*)", text)]


def _der_values(der: bytes) -> list[tuple[int, bytes]]:
    """Splits DER into the tags and contents of its outermost values."""
    values, at = [], 0
    while at < len(der):
        tag, size, at = der[at], der[at + 1], at + 2
        if size >= 0x80:
            size, at = int.from_bytes(der[at : at + size - 0x80]), at + size - 0x80
        values.append((tag, der[at : at + size]))
        at += size
    return values
