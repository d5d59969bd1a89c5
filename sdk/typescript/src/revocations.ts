// The revocations that servers pass on. The cluster's authority signs each list, so any server may be its bearer.
import { verify, X509Certificate } from 'node:crypto';
import https from 'node:https';
import tls from 'node:tls';

/** Every server's certificate has this name, whatever its address. */
const servername = 'server.tessel.internal';
const [listBytes, fetchMs] = [16 << 20, 30_000];

/** Makes a client's TLS connections, and keeps none to a server whose credential has expired, or that it has heard is revoked. */
export class GuardedAgent extends https.Agent {
  readonly #authorities: X509Certificate[];
  /** The serials of every genuine list so far, so that an old one takes nothing back. */
  readonly #revoked: Set<bigint>;
  /** The edition that each server was last asked for. One server's claim says nothing of another's list. */
  readonly #editions = new Map<string, string>();

  constructor(credential: string, revocations?: string) {
    const revoked = new Set<bigint>();
    const checkServerIdentity = (name: string, certificate: tls.PeerCertificate) =>
      revoked.has(serialOf(certificate)) ? new Error('certificate revoked') : tls.checkServerIdentity(name, certificate);
    const files = { key: credential, cert: credential, ca: credential, crl: revocations };
    // A resumed session would skip the check.
    super({ ...files, keepAlive: true, maxCachedSessions: 0, servername, checkServerIdentity });
    this.#revoked = revoked;
    this.#authorities = pemBlocks(credential, 'CERTIFICATE')
      .map((der) => new X509Certificate(der))
      .filter(({ ca }) => ca);
  }

  override createConnection(...how: Parameters<https.Agent['createConnection']>): tls.TLSSocket {
    const socket = super.createConnection(...how) as tls.TLSSocket;
    return socket.once('secureConnect', () => {
      const expiry = Date.parse(socket.getPeerCertificate().valid_to);
      const watch = setInterval(() => Date.now() > expiry && socket.destroy(), 1000).unref();
      socket.once('close', () => clearInterval(watch));
    });
  }

  /** Takes the edition that a server's answer has named. If its list does not come, the next answer tries again. */
  notice(server: URL, edition: unknown): void {
    if (typeof edition !== 'string' || this.#editions.get(server.host) === edition) return;
    this.#editions.set(server.host, edition);
    this.#fetch(server)
      .then((list) => this.#learn(list))
      .catch(() => this.#editions.delete(server.host));
  }

  async #fetch(server: URL): Promise<string> {
    const response = await new Promise<AsyncIterable<Buffer>>((resolve, reject) => {
      https.get(new URL('/v1/revocations', server), { agent: this, signal: AbortSignal.timeout(fetchMs) }, resolve).on('error', reject);
    });
    let list = '';
    for await (const part of response) {
      list += part;
      if (list.length > listBytes) throw new Error('the list of revocations is too long');
    }
    return list;
  }

  #learn(list: string): void {
    const [whole] = items(pemBlocks(list, 'X509 CRL')[0]);
    const [signed, , signature] = items(whole?.content);
    const isSigner = ({ publicKey }: X509Certificate) =>
      signed && signature && verify('sha256', signed.bytes, publicKey, signature.content.subarray(1));
    if (!this.#authorities.some(isSigner)) throw new Error("the list of revocations is not the authority's");
    // Its sequences are the algorithm, the issuer and the entries (RFC 5280, 5.1).
    const entries = items(signed?.content).filter(({ bytes }) => bytes[0] === 0x30)[2];
    for (const entry of items(entries?.content)) this.#revoked.add(BigInt(`0x${items(entry.content)[0]?.content.toString('hex')}`));
    for (const socket of [this.sockets, this.freeSockets].flatMap(Object.values).flat() as tls.TLSSocket[])
      if (this.#revoked.has(serialOf(socket.getPeerCertificate()))) socket.destroy();
  }
}

/** It is 0, which no credential has, before a handshake has ended. */
const serialOf = (certificate: Partial<tls.PeerCertificate> | null) => BigInt(`0x${certificate?.serialNumber ?? 0}`);

const pemBlocks = (text: string, label: string) =>
  [...text.matchAll(new RegExp(`-----BEGIN ${label}-----([^-]*)`, 'g'))].map(([, base64 = '']) => Buffer.from(base64, 'base64'));

/** Splits DER into its outermost values. Node has no reader of revocation lists. */
function items(der: Buffer = Buffer.alloc(0)): { bytes: Buffer; content: Buffer }[] {
  const found = [];
  for (let rest = der; rest.length > 0;) {
    const short = rest.readUInt8(1);
    const start = short < 0x80 ? 2 : 2 + short - 0x80;
    const end = start + (short < 0x80 ? short : rest.readUIntBE(2, start - 2));
    found.push({ bytes: rest.subarray(0, end), content: rest.subarray(start, end) });
    rest = rest.subarray(end);
  }
  return found;
}
