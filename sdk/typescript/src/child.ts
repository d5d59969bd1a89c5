// The program that a host starts, with the path of an app as its argument.
import { writeFileSync } from 'node:fs';
import { Socket } from 'node:net';
import { createInterface } from 'node:readline';
import { fileURLToPath } from 'node:url';
import { protectBuiltins } from './builtins.js';
import { explainWithheldVariables } from './environment.js';
import { answerPure } from './handlers.js';
import { find } from './kind.js';
import { load } from './load.js';
import { Performance } from './performers.js';
import { type Perform, protocolVersion, type Request } from './protocol.js';

const [requestsFd, answersFd] = [3, 4];

/** It writes at once, since the host blames a death on the oldest call that has no answer. */
const send = (line: object) => writeFileSync(answersFd, `${JSON.stringify(line)}\n`);

explainWithheldVariables();
// Where the host puts the app's path, modules look to see whether they are the main program.
const [path = ''] = process.argv.splice(1, 1, fileURLToPath(import.meta.url));
const app = await load(path).catch((error) => {
  console.error(error instanceof Error ? error.stack : error);
  process.exit(1);
});
const kinds = new Map(app.kinds.map((kind) => [kind.name, kind]));
const performances = new Map<number, Performance>();

async function perform(request: Perform): Promise<void> {
  const performance = new Performance(request, send);
  performances.set(request.id, performance);
  const result = await performance.run(find(kinds, 'kind', request.kind));
  performances.delete(request.id);
  send({ id: request.id, result });
}

function serve(request: Request): void {
  switch (request.op) {
    case 'decide':
    case 'apply':
    case 'upgrade':
      protectBuiltins();
      send({ ...answerPure(find(kinds, 'kind', request.kind), request), loaded: app.modules.late() });
      break;
    case 'do':
    case 'check':
    case 'stop':
      void perform(request);
      break;
    case 'lease':
      // In a turn of its own, so that no other action's code runs between the look at a grant's age and the start.
      setImmediate(() => performances.get(request.id)?.leased(request.denied));
      break;
    case 'abort':
      performances.get(request.id)?.aborter.abort();
      break;
    case 'ping':
      send({ id: request.id });
  }
}

// A service manager signals the children too. They must outlast the host's last calls.
process.on('SIGTERM', () => {});
// By default this ends the process, which would put every other action in doubt.
process.on('unhandledRejection', (error) => console.error('unhandled rejection:', error));

send({ protocol: protocolVersion, build: app.build, kinds: app.kinds.map((kind) => kind.describe()) });
createInterface({ input: new Socket({ fd: requestsFd, writable: false }) })
  .on('line', (line) => serve(JSON.parse(line)))
  .on('close', () => process.exit());
