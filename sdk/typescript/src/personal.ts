import { createCipheriv, createDecipheriv, createHmac, randomBytes } from 'node:crypto';

const keyBytes = 64;
const nonceBytes = 12;
const tagBytes = 16;
const validId = /^[\w-]{1,128}$/;
const header = (person: string) => `personal1.${person}.`;

/** The key store's word that a person's key was destroyed. After any other error, a value may yet be read. */
export class Erased extends Error {
  override name = 'Erased';
}

/** Holds one person's key, so it works while the key store is away. What it encrypts after an erasure is erased already. */
export interface Encrypter {
  /** The same id and text give the same value in any process, so a retry is the same request. */
  encrypt(requestId: string, text: string): string;
}

export interface PersonalKeysOptions {
  /** Vault's URL. The default is VAULT_ADDR. */
  address?: string;
  /** The default is VAULT_TOKEN. */
  token?: string;
  /** The path of the key-value engine, after any namespace. The default is `people`. */
  mount?: string;
  /** For each call to Vault. The default is 10 s. */
  timeoutMs?: number;
}

interface VaultAnswer {
  errors?: string[];
  data?: { data?: { key?: unknown } | null; metadata?: { version?: number; destroyed?: boolean } };
}

/** Encrypts personal data under a key for each person, which Vault keeps. See docs/erasing.md. */
export class PersonalKeys {
  readonly #secrets: string;
  readonly #token: string;
  readonly #timeoutMs: number;

  constructor(options: PersonalKeysOptions = {}) {
    const { address = process.env.VAULT_ADDR, token = process.env.VAULT_TOKEN ?? '', mount = 'people', timeoutMs = 10_000 } = options;
    if (!address) throw new TypeError("give the key store's address, or set VAULT_ADDR");
    this.#secrets = `${address.replace(/\/$/, '')}/v1/${mount}/data/`;
    this.#token = token;
    this.#timeoutMs = timeoutMs;
  }

  /** Gets a person's key, and makes it if there is none yet. The id stays readable for ever, so it should be random. */
  async for(person: string): Promise<Encrypter> {
    if (typeof person !== 'string' || !validId.test(person)) {
      throw new TypeError("a person's id must be 1 to 128 ASCII letters, digits, hyphens or underscores");
    }
    const key = (await this.#get(person)) ?? (await this.#make(person));
    return { encrypt: (requestId, text) => encrypt(key, person, Buffer.from(requestId), Buffer.from(text)) };
  }

  /** Asks for the key each time, so no cached key outlives an erasure. The empty string stands for no text. */
  async decrypt(value: string): Promise<string> {
    if (value === '') return '';
    const parsed = parse(value);
    if (!parsed) throw new TypeError('not an encrypted personal value');
    const { person, box } = parsed;
    const key = await this.#get(person);
    if (!key) throw new Error(`person ${person}: the key store has no key and no record of an erasure`);
    const cipher = createDecipheriv('aes-256-gcm', key.subarray(0, 32), box.subarray(0, nonceBytes));
    cipher.setAAD(Buffer.from(header(person))).setAuthTag(box.subarray(-tagBytes));
    try {
      return Buffer.concat([cipher.update(box.subarray(nonceBytes, -tagBytes)), cipher.final()]).toString();
    } catch (cause) {
      throw new Error(`person ${person}: the value is damaged, or was encrypted under another key`, { cause });
    }
  }

  async #get(person: string): Promise<Buffer | undefined> {
    const { data: secret } = await this.#call(`${person}?version=1`);
    if (!secret) return undefined;
    if (secret.metadata?.version !== 1) throw new Error('the mount is not a key-value engine of version 2');
    if (secret.metadata.destroyed) throw new Erased(`person ${person}: erased`);
    if (!secret.data) throw new Error(`person ${person}: the key is deleted but not destroyed`);
    const key = Buffer.from(String(secret.data.key), 'base64');
    if (key.length !== keyBytes) throw new Error(`person ${person}: the secret of that name is not a person's key`);
    return key;
  }

  /** Returns what the store has afterwards, since another caller may have won, or the answer been lost. */
  async #make(person: string): Promise<Buffer> {
    const offer = { options: { cas: 0 }, data: { key: randomBytes(keyBytes).toString('base64') } };
    const cause = await this.#call(person, { method: 'POST', body: JSON.stringify(offer) }).catch((error: unknown) => error);
    const key = await this.#get(person);
    if (!key) throw new Error(`person ${person}: the key store did not take a new key`, { cause });
    return key;
  }

  async #call(path: string, request?: RequestInit): Promise<VaultAnswer> {
    const headers = { 'X-Vault-Token': this.#token, 'X-Vault-Request': 'true' };
    const response = await fetch(this.#secrets + path, { ...request, headers, signal: AbortSignal.timeout(this.#timeoutMs) });
    const body = await response.text();
    // A 404 with no errors is a secret that is missing, deleted or destroyed.
    const answer = response.ok || response.status === 404 ? (JSON.parse(body) as VaultAnswer) : undefined;
    if (!answer || answer.errors?.length) throw new Error(`the key store answered ${response.status}: ${body.trim()}`);
    return answer;
  }
}

/** Tells an encrypted or empty value from plain text, with no key. A command's schema can refuse the rest with it. */
export function isPersonal(value: string): boolean {
  return value === '' || parse(value) !== undefined;
}

function parse(value: string): { person: string; box: Buffer } | undefined {
  const [, person = '', encoded = ''] = value.split('.', 3);
  const box = Buffer.from(encoded, 'base64url');
  const sound = validId.test(person) && box.length >= nonceBytes + tagBytes && header(person) + box.toString('base64url') === value;
  return sound ? { person, box } : undefined;
}

function encrypt(key: Buffer, person: string, requestId: Buffer, text: Buffer): string {
  const length = Buffer.alloc(8);
  length.writeBigUInt64BE(BigInt(requestId.length));
  const nonce = createHmac('sha256', key.subarray(32)).update(length).update(requestId).update(text).digest().subarray(0, nonceBytes);
  const cipher = createCipheriv('aes-256-gcm', key.subarray(0, 32), nonce).setAAD(Buffer.from(header(person)));
  return header(person) + Buffer.concat([nonce, cipher.update(text), cipher.final(), cipher.getAuthTag()]).toString('base64url');
}
