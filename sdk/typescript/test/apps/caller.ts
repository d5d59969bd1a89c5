// The caller of the conformance tests, as test/conformance/clients_test.go has it in Go.
import { createInterface } from 'node:readline';
import { type Again, Client, Kind, OutcomeUnknown, Refusal } from '@tessel-freight/sdk';
import { z } from 'zod';

const run = new Kind('probe', {}).command('run', z.object({}), () => {});
const client = new Client({ servers: process.argv.slice(2), timeoutMs: 180_000 });
let again: Again | undefined;

for await (const line of createInterface({ input: process.stdin })) {
  const end = await client.send(run, 'yard/probe/p', {}, { requestId: 'r', ...(line === 'true' && again) }).catch((error) => error);
  again = end.again;
  console.log(end instanceof Refusal ? `refused ${end.code}` : end instanceof OutcomeUnknown ? 'UNKNOWN' : (end.status ?? String(end)));
}
