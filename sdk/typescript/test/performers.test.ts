import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { once } from 'node:events';
import https from 'node:https';
import { type AddressInfo, createServer } from 'node:net';
import { Readable } from 'node:stream';
import { test } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { type Call, Failed, Kind, NotSent, post, TryLater } from '../src/index.js';
import { Performance } from '../src/performers.js';
import { answer, hangUp, serve } from './server.js';

/** Runs an action for a host whose word on the lease is that of `lease`. */
function perform(action: (call: Call<unknown>) => Promise<unknown>, lease: () => Promise<string | undefined> = async () => undefined) {
  const kind = new Kind('k', {});
  kind.action('a', { do: async (call) => (await action(call)) as string });
  const commitment = { id: 'c', action: 'a', version: 1, data: '1', subject: 'yard/k/é', idempotencyKey: 'yard/k/a b', epoch: 1 };
  const running: Performance = new Performance({ id: 1, op: 'do', kind: 'k', commitment }, async () => running.leased(await lease()));
  return running.run(kind);
}

test('an answer that may not mean done is in doubt', async () => {
  for (const returned of [{ accepted: true }, new Failed('no'), false]) {
    assert.equal((await perform(async () => returned)).ending, 'unknown');
  }
});

test('a grant that was held up is not believed', async () => {
  let asked = 0;
  const lease = async () => (++asked === 1 ? setTimeout(60, undefined) : 'lapsed');
  assert.deepEqual(await perform(async () => assert.fail(), lease), { ending: 'notSent', reason: 'lapsed' });
});

test('a post that gets no answer is in doubt, and is not repeated', async (t) => {
  const crane = await serve(t, hangUp);
  assert.equal((await perform((call) => post(call, `http://${crane.address}`))).ending, 'unknown');
  assert.deepEqual(
    crane.got.map(({ headers }) => [headers['idempotency-key'], headers['tessel-subject']]),
    [['yard/k/a%20b', 'yard/k/%C3%A9']],
  );
});

test('a post sends nothing if the lease has lapsed as it connected', async (t) => {
  const crane = await serve(t, answer(200, ''));
  let denied: string | undefined;
  const result = await perform(
    (call) => {
      denied = 'lapsed';
      return post(call, `http://${crane.address}`);
    },
    async () => denied,
  );
  assert.deepEqual([result.ending, crane.got], ['notSent', []]);
});

test('a post that cannot connect was not sent, unless an earlier one was', async (t) => {
  const crane = await serve(t, answer(200, ''));
  const failing = (call: Call<unknown>) => post(call, `https://${crane.address}`);
  assert.equal((await perform(failing)).ending, 'notSent');
  assert.equal((await perform((call) => post(call, `http://${crane.address}`).then(() => failing(call)))).ending, 'unknown');
});

test('a post that cannot be formed was not sent', async (t) => {
  const crane = await serve(t, answer(200, ''));
  const url = `http://${crane.address}`;
  for (const [to, options] of [['undefined/move'], [url, { headers: { Note: '\n' } }], [url, { body: {} as string }]] as const) {
    assert.equal((await perform((call) => post(call, to, options))).ending, 'notSent');
  }
  assert.deepEqual(crane.got, []);
});

/** A host that holds back the grants that follow `begin`, until it is told to give them. */
function slowHost() {
  let [begun, asked, grant] = [false, () => {}, () => {}];
  const waiting = new Promise<void>((resolve) => {
    asked = resolve;
  });
  const granted = new Promise<void>((resolve) => {
    grant = resolve;
  });
  return {
    waiting,
    grant,
    begin() {
      begun = true;
    },
    lease: async () => {
      if (begun) await Promise.all([asked(), granted]);
      return undefined;
    },
  };
}

test('a post that awaits its lease as its call ends sends nothing', async (t) => {
  t.mock.method(performance, 'now', () => 0);
  const [crane, host] = [await serve(t, answer(200, '')), slowHost()];
  let lift: Promise<unknown> = Promise.resolve();
  const result = await perform(async (call) => {
    host.begin();
    lift = post(call, `http://${crane.address}`).catch(String);
    await host.waiting;
    setImmediate(host.grant);
    await post(call, 'no address');
  }, host.lease);
  assert.deepEqual([await lift, result.ending, crane.got], ['NotSent: the call has ended', 'notSent', []]);
});

test('a call is unsent only if no part of it can have been sent', async (t) => {
  t.mock.method(performance, 'now', () => 0);
  const url = `http://${(await serve(t, answer(200, ''))).address}`;
  const [own, failing] = [() => Promise.reject(new NotSent()), (call: Call<unknown>) => post(call, 'no address')];
  type Part = (call: Call<unknown>) => Promise<unknown>;
  const cases: [Part, Part, string][] = [
    [(call) => post({ ...call, payload: 2 }, url), failing, 'unknown'],
    [(call) => post({ ...call, id: 'other' }, url), failing, 'unknown'],
    [(call) => post({ ...call, payload: 2 }, url), own, 'unknown'],
    [(call) => call.checkLease(), failing, 'unknown'],
    [(call) => call.checkLease(), own, 'notSent'],
    [(call) => failing(call).catch(String), failing, 'notSent'],
    [(call) => post(call, url), () => Promise.reject(new TryLater('busy')), 'notSent'],
  ];
  for (const [first, second, ending] of cases)
    assert.equal((await perform((call) => first(call).then(() => second(call)))).ending, ending, `${first}`);
});

test('a 202 fulfils nothing unless the app says so', async (t) => {
  const url = `http://${(await serve(t, answer(202, ''))).address}`;
  assert.equal((await perform(async (call) => void (await post(call, url)))).ending, 'accepted');
  assert.equal((await perform(async (call) => void (await post(call, url, { acceptedIsDone: true })))).ending, 'done');
});

test('an endless reply keeps its status, and has no body', async (t) => {
  const endless = new Readable({ read: () => endless.push(Buffer.alloc(1 << 20)) });
  const crane = await serve(t, (response) => endless.pipe(response));
  const result = await perform(async (call) => {
    const reply = await post(call, `http://${crane.address}`);
    assert.throws(() => reply.body, /not kept/);
    return `${reply.status}`;
  });
  assert.deepEqual(result, { ending: 'done', answer: '200' });
});

test('a post ends by its timeout, even in the middle of a reply', async (t) => {
  const crane = await serve(t, (response) => response.write('half', () => t.mock.timers.tick(60_000)));
  t.mock.timers.enable({ apis: ['setTimeout'] });
  assert.match((await perform((call) => post(call, `http://${crane.address}`))).reason ?? '', /^Error: no answer within 60000 ms/);
});

test('what a cut held of a post is not sent once it is given up', async (t) => {
  const crane = createServer().listen(0, '127.0.0.1');
  t.after(() => crane.close());
  await once(crane, 'listening');
  t.mock.timers.enable({ apis: ['setTimeout'] });
  const ended = new Promise<string | undefined>((resolve) =>
    crane.on('connection', (socket) => {
      socket.once('data', () => setImmediate(() => t.mock.timers.tick(60_000)));
      socket.on('end', () => resolve('an orderly end')).on('error', ({ code }: NodeJS.ErrnoException) => resolve(code));
    }),
  );
  assert.equal((await perform((call) => post(call, `http://127.0.0.1:${(crane.address() as AddressInfo).port}`))).ending, 'unknown');
  assert.equal(await ended, 'ECONNRESET');
});

test('a post that is given up as its handshake ends does not crash its process', async (t) => {
  const selfSigned = 'req -x509 -newkey ed25519 -nodes -subj /CN=crane -keyout -';
  const pair = execFileSync('openssl', selfSigned.split(' '), { stdio: 'pipe' });
  const crane = https.createServer({ key: pair, cert: pair }).listen(0, '127.0.0.1');
  process.env.NODE_TLS_REJECT_UNAUTHORIZED = '0';
  t.after(() => crane.close() && delete process.env.NODE_TLS_REJECT_UNAUTHORIZED);
  await once(crane, 'listening');
  const url = `https://127.0.0.1:${(crane.address() as AddressInfo).port}`;
  const checkLease = () => Promise.reject(new Error('the call has ended'));
  assert.deepEqual(await perform((call) => post({ ...call, checkLease }, url)), { ending: 'notSent', reason: 'the call has ended' });
});

test('a 307 or 308 did nothing, which says nothing of an earlier post', async (t) => {
  const crane = await serve(t, answer(200, ''));
  const moved = await serve(t, (response) =>
    response.writeHead(308, { Location: 'https://kim:secret@crane.invalid/move?token=secret' }).end(),
  );
  const redirected = (call: Call<unknown>) => post(call, `http://${moved.address}`);
  assert.deepEqual(await perform(redirected), { ending: 'notSent', reason: 'HTTP 308 to https://crane.invalid/move' });
  assert.equal((await perform((call) => post(call, `http://${crane.address}`).then(() => redirected(call)))).ending, 'unknown');
  assert.equal((await perform((call) => call.checkLease().then(() => redirected(call)))).ending, 'unknown');
});

test('a password is not posted in the clear beyond loopback', async (t) => {
  const result = await perform((call) => post(call, 'http://kim:secret@crane.invalid/move'));
  assert.equal(result.ending, 'notSent');
  assert.match(result.reason ?? '', /^the URL's password would go unencrypted/);
  const crane = await serve(t, answer(200, ''));
  assert.equal((await perform(async (call) => (await post(call, `http://kim:secret@${crane.address}`)).body)).ending, 'done');
});
