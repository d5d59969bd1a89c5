import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { Client, Kind, OutcomeUnknown } from '@tessel-freight/sdk';
import { z } from 'zod';
import { bearer } from '../src/onboard.js';
import { answer, hangUp, serve } from './server.js';

const sum = new Kind('sum', {});
const add = sum.command('add', z.number(), () => 0);
const saved = answer(200, { status: 'SAVED', position: '7', data: 3 });

test('a lost answer is asked for again at the next server, as the very same request', async (t) => {
  const [a, b, c] = [await serve(t, hangUp), await serve(t, answer(502, 'a proxy')), await serve(t, saved)];
  const receipt = await new Client({ servers: [a.address, b.address, c.address] }).send(add, 'yard/sum/a', 3);
  assert.deepEqual([receipt.position, receipt.reply], [7, 3]);
  assert.equal(new Set([a, b, c].map((server) => server.got[0]?.body)).size, 1);
  assert.equal(JSON.parse(c.got[0]?.body ?? '').request_id, receipt.requestId);
  assert.match(receipt.requestId, /^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/);
});

test("a send carries the caller's trace, and does not fail for it", async (t) => {
  const server = await serve(t, saved);
  const injectTrace = (carrier: object) => Object.assign(carrier, { traceparent: '00-a-b-01', tracestate: 'a=\n', baggage: 'b=1' });
  await new Client({ servers: [server.address], injectTrace }).send(add, 'yard/sum/a', 3);
  const { traceparent, tracestate, baggage } = server.got[0]?.headers ?? {};
  assert.deepEqual([traceparent, tracestate, baggage], ['00-a-b-01', undefined, undefined]);
});

test("a tractor's token goes to loopback, and beyond it only to the tractor of a certificate", async (t) => {
  const token = 'a-token-of-twenty-characters';
  const server = await serve(t, saved);
  await new Client({ servers: [server.address], apiToken: `\uFEFF${token}\r\n` }).send(add, 'yard/sum/a', 3);
  assert.equal(server.got[0]?.headers.authorization, `Bearer ${token}`);
  for (const host of ['10.0.0.17', '127.0.0.1.example', 'localhost.example']) {
    assert.deepEqual(bearer(token, false)(new URL(`http://${host}`)), {});
    assert.deepEqual(bearer(token, true)(new URL(`https://${host}`)), { authorization: `Bearer ${token}` });
  }
  assert.throws(() => new Client({ apiToken: 't17/api-token' }), /not the text of/);
});

for (const code of ['offline', 'forbidden']) {
  const refused = answer(503, { code, reason: 'no', retry_after_ms: code === 'offline' ? 1000 : 0 });

  test(`${code} is a refusal only if no earlier attempt may have run`, async (t) => {
    const client = new Client({ servers: [(await serve(t, refused, hangUp, refused)).address] });
    await assert.rejects(client.send(add, 'yard/sum/a', 1), { name: 'Refusal', code });
    await assert.rejects(
      client.send(add, 'yard/sum/a', 1, { requestId: 'r' }),
      (e) => e instanceof OutcomeUnknown && e.again.requestId === 'r' && !!e.again.firstSent,
    );
  });
}

test("a date that the client gives to a caller's id is marked as its own", async (t) => {
  const server = await serve(t, answer(409, { code: 'needs_date', reason: 'no', retry_after_ms: 0 }), saved, saved, saved);
  const client = new Client({ servers: [server.address] });
  const error = await client.send(add, 'yard/sum/a', 1, { requestId: 'r' }).catch((e) => e);
  assert.ok(error instanceof OutcomeUnknown);
  await new Client({ servers: [server.address] }).send(add, 'yard/sum/a', 1, JSON.parse(JSON.stringify(error.again)));
  await client.send(add, 'yard/sum/a', 1, { requestId: 'r' });
  await client.send(add, 'yard/sum/a', 1, { requestId: 'r', firstSent: new Date() });
  assert.deepEqual(
    server.got.map((request) => request.headers['tessel-dated-by-client']),
    ['true', 'true', 'true', undefined],
  );
});

test("a handler's refusal stands after a lost answer", async (t) => {
  const server = await serve(t, hangUp, answer(422, { code: 'busy', position: '2' }));
  await assert.rejects(new Client({ servers: [server.address] }).send(add, 'yard/sum/a', 1), { code: 'busy', retryable: false });
});

test('a name stays whole in the path, and what cannot be sent is not', async (t) => {
  const server = await serve(t, saved);
  const client = new Client({ servers: [server.address] });
  await assert.rejects(client.send(add, 'yard/other/a', 1), /not of kind/);
  await assert.rejects(client.send(add, 'yard/sum/a', Number.NaN), /JSON does not keep/);
  await client.send(add, 'yard/sum/../a?#', 1);
  assert.equal(server.got[0]?.url, '/v1/subjects/yard%2Fsum%2F..%2Fa%3F%23');
});

test("a proxy's answer is not taken for the site's", async (t) => {
  const proxies = [
    answer(504, { code: 'GATEWAY_TIMEOUT', message: 'no' }),
    answer(200, { status: 'ok' }),
    answer(404, { code: 'not_found' }),
  ];
  const through = async (last: typeof saved) => new Client({ servers: [(await serve(t, ...proxies, last)).address] });
  assert.equal((await (await through(saved)).send(add, 'yard/sum/a', 1)).position, 7);
  assert.equal((await (await through(answer(200, { position: '7', version: 1, data: {} }))).state(sum, 'yard/sum/a'))?.position, 7);
});

test('a server that lacks a route says nothing of subjects or commitments', async (t) => {
  const old = await serve(t, answer(404, { code: 'not_found', reason: 'there is no route "/v1/x"', retry_after_ms: 0 }));
  await assert.rejects(new Client({ servers: [old.address], timeoutMs: 50 }).state(sum, 'yard/sum/a'), { retryable: true });
  const tractor = await serve(t, answer(200, { pending: true, provisional: true }));
  const reported = await new Client({ servers: [old.address, tractor.address] }).report('token', 'DONE');
  assert.deepEqual(reported, { state: undefined, pending: true, provisional: true, cancelRequested: false });
});

test("an answer's digits come back as they were", async (t) => {
  const texts = ['376104250021234569', '4471E402', '14.10', '-0', '{"data":[9007199254740993,"],\\"data\\":"]}', '[1e-999]'];
  const values = { '42': 42, '"9007199254740993"': '9007199254740993', '{"kg":14.10,"n":[-1e3,0.0]}': { kg: 14.1, n: [-1000, 0] } };
  const all = [...texts, ...Object.keys(values)];
  const settlements = [...all.map((data) => `{"data":${data},"by":"h"}`), '{}', `{"data_base64":"${btoa('7\n')}","data":7}`];
  const receipt = `{"status":"SAVED","data":{"settlements":[{"data":0}]},"settlements":[${settlements}]}`;
  const client = new Client({ servers: [(await serve(t, (response) => response.end(receipt))).address] });
  const got = (await client.send(add, 'yard/sum/a', 1)).settlements;
  assert.deepEqual(
    got.map((s) => s.answer),
    [...texts, ...Object.values(values), undefined, '7\n'],
  );
  assert.deepEqual(
    got.map((s) => s.answerText),
    [...all, undefined, '7\n'],
  );
});

test('a wait for settlements leaves a frozen server, with the time that is left', async (t) => {
  const [frozen, sound] = [await serve(t, () => {}), await serve(t, saved)];
  await new Client({ servers: [frozen.address, sound.address] }).send(add, 'yard/sum/a', 1, { awaitSettlementMs: 60_000 });
  const left = JSON.parse(sound.got[0]?.body ?? '').await_settlement_ms;
  assert.ok(left > 1 && left < 60_000, left);
});

test('an answer that is still arriving is not asked for again', async (t) => {
  const server = await serve(
    t,
    async (response) => {
      for (let i = 0; i < 40; i++) await sleep(100, response.write(' '));
      response.end('{"position":"7","version":1,"data":{}}');
    },
    hangUp,
  );
  assert.equal((await new Client({ servers: [server.address] }).state(sum, 'yard/sum/a'))?.position, 7);
});

test('what a cut held of an attempt is not sent once it is given up', async (t) => {
  let ended: Promise<string | undefined> | undefined;
  const silent = await serve(t, ({ socket }) => {
    ended = new Promise((resolve) =>
      socket?.on('end', () => resolve('an orderly end')).on('error', ({ code }: NodeJS.ErrnoException) => resolve(code)),
    );
  });
  await new Client({ servers: [silent.address, (await serve(t, saved)).address] }).send(add, 'yard/sum/a', 1);
  assert.equal(await ended, 'ECONNRESET');
});

const inLane = answer(503, { code: 'offline', reason: 'this tractor is offline', retry_after_ms: 1000 });
const confined = answer(403, { code: 'forbidden', reason: 'the credential of tractor T-17 may not send to others', retry_after_ms: 0 });

for (const [code, refused] of Object.entries({ offline: inLane, forbidden: confined })) {
  test(`a tractor's ${code} is not final beside servers, and it is still asked first`, async (t) => {
    const busy = answer(503, { code: 'unavailable', reason: 'no leader', retry_after_ms: 1 });
    const provisional = answer(200, { status: 'PROVISIONAL', position: '8' });
    const [tractor, dead, server] = [await serve(t, refused, provisional), await serve(t, hangUp), await serve(t, busy, busy, saved)];
    const client = new Client({ servers: [tractor.address, dead.address, server.address] });
    assert.equal((await client.send(add, 'yard/sum/other', 1)).status, 'SAVED');
    assert.equal((await client.send(add, 'yard/sum/own', 1)).status, 'PROVISIONAL');
    await assert.rejects(new Client({ servers: [(await serve(t, refused)).address] }).send(add, 'yard/sum/a', 1), { code });
  });
}

test("a tractor's offline stands once no server is in reach, and a server's at once", async (t) => {
  const [tractor, dead] = [await serve(t, inLane), await serve(t, hangUp)];
  await assert.rejects(new Client({ servers: [tractor.address, dead.address] }).state(sum, 'yard/sum/a'), { code: 'offline' });
  const away = answer(503, { code: 'offline', reason: 'yard/sum/a is on the tractor T-17, which is offline', retry_after_ms: 1000 });
  const servers = [(await serve(t, away)).address, (await serve(t, saved)).address];
  await assert.rejects(new Client({ servers }).send(add, 'yard/sum/a', 1), { code: 'offline' });
});
