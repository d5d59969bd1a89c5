import assert from 'node:assert/strict';
import { test } from 'node:test';
import { explainWithheldVariables } from '../src/environment.js';

test('an app that looks for a withheld variable is told once', (t) => {
  const printed = t.mock.method(console, 'error', () => {});
  process.env.TESSEL_WITHHELD = 'CRANE_URL,GATE_URL';
  explainWithheldVariables();
  assert.deepEqual([process.env.CRANE_URL, process.env.CRANE_URL, process.env.NEVER_SET], [undefined, undefined, undefined]);
  process.env.GATE_URL = 'set here';
  assert.equal({ ...process.env }.GATE_URL, 'set here');
  assert.equal(printed.mock.callCount(), 1);
  assert.match(printed.mock.calls[0]?.arguments[0], /CRANE_URL .* app_env/);
});
