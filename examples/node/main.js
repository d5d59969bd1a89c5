// Sends, retries, follows a journal and resolves a commitment, against `tessel dev`.
import assert from 'node:assert/strict';
import { randomUUID } from 'node:crypto';
import { Basis, CommitmentState } from './gen/tessel/v1/commitment_pb.js';
import { Status } from './gen/tessel/v1/request_pb.js';
import { Tessel, refusalOf } from './tessel.js';

const tessel = new Tessel((process.env.TESSEL_SERVER ?? '127.0.0.1:7411,127.0.0.1:7412,127.0.0.1:7413').split(','));
const subject = `yard/log/node-${randomUUID()}`;
const append = (requestId, data) => tessel.call('send', { subject, command: 'append', requestId, data: Buffer.from(JSON.stringify(data)) });

// The stand-in crane hangs up on this order, and never says what happened.
const job = { events: [{ type: 'assigned', data: { container: 'K-4471' } }], commitments: [{ target: 'crane', data: { jam: true } }] };
const receipt = await append('job-88', job);
assert.equal(receipt.status, Status.SAVED);
console.log(`saved at position ${receipt.position}`);

const again = await append('job-88', job);
assert.deepEqual([again.position, again.commitments], [receipt.position, receipt.commitments]);
await assert.rejects(append('job-88', { events: [{ type: 'parked' }] }), error => refusalOf(error).code === 'id_conflict');
console.log('a retry got the first result, and other content under its id was refused');

let [position, events] = [0n, 0];
for await (const entry of tessel.follow(subject)) {
  assert.equal(entry.position, ++position);
  events += entry.events.length;
  const { id, change } = entry.commitments.at(-1) ?? {};
  if (change?.case === 'doubt') {
    console.log(`in doubt at position ${position}: ${change.value}`);
    await tessel.call('resolveCommitment', { subject, id, state: CommitmentState.CANCELLED, by: 'operator', reason: 'the container is still on the tractor' });
  } else if (change?.case === 'settle') {
    assert.deepEqual([change.value.state, change.value.basis], [CommitmentState.CANCELLED, Basis.RULING]);
    console.log(`cancelled at position ${position}: ${change.value.reason}`);
    break;
  }
}
assert.equal(events, 1);
