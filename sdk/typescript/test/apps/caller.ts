// The caller of the conformance tests, as test/conformance/clients_test.go has it in Go.
import { readFileSync } from 'node:fs';
import { createInterface } from 'node:readline';
import { type Again, Client, Kind, OutcomeUnknown, Refusal } from '@tessel-freight/sdk';
import { z } from 'zod';

const run = new Kind('probe', {}).command('run', z.object({}), () => {});
const credential = process.env.TESSEL_CREDENTIAL && readFileSync(process.env.TESSEL_CREDENTIAL, 'utf8');
const client = new Client({ servers: process.argv[2]?.split(','), credential, timeoutMs: 180_000 });
let again: Again | undefined;

for await (const line of createInterface({ input: process.stdin })) {
  const end = await client.send(run, 'yard/probe/p', {}, { requestId: 'r', ...(line === 'true' && again) }).catch((error) => error);
  again = end.again;
  console.log(end instanceof Refusal ? `refused ${end.code}` : end instanceof OutcomeUnknown ? 'UNKNOWN' : (end.status ?? String(end)));
}
