// What outside systems answered. The API gives those bytes inline if they happen to be JSON, where parsing may change their numbers.

const quoted = /"[^"\\]*(?:\\.[^"\\]*)*"/.source;
const structure = new RegExp(`${quoted}:?|[{}[\\],]`, 'g');
const stringsAndNumbers = new RegExp(`${quoted}|\\d[\\d.eE+-]*`, 'g');

/** Gives the text of each settlement's `data` in a receipt, by the settlement's index. */
export function inlineAnswers(receipt: string): (string | undefined)[] {
  const answers: (string | undefined)[] = [];
  const open: { key?: string; from?: number; item: number }[] = [];
  for (const { 0: token, index } of receipt.matchAll(structure)) {
    const [inner, [body, list, settlement]] = [open.at(-1), open];
    if (token === '{' || token === '[') open.push({ item: 0 });
    else if (inner && token.endsWith(':')) Object.assign(inner, { key: token, from: index + token.length });
    else if (inner && !token.startsWith('"')) {
      if (body?.key === '"settlements":' && list && inner === settlement && inner.key === '"data":')
        answers[list.item] = receipt.slice(inner.from, index);
      if (token === ',') inner.item++;
      else open.pop();
    }
  }
  return answers;
}

/** Gives an answer's value if it is JSON whose numbers JavaScript can hold, and otherwise its text. */
export function answerOf(text: string): unknown {
  let value: unknown;
  try {
    value = JSON.parse(text);
  } catch {
    return text;
  }
  // Digits alone may be a label, of which every character counts.
  if (typeof value === 'number') return String(value) === text ? value : text;
  const kept = (token: string) => token.startsWith('"') || significant(token) === significant(String(Number(token)));
  return (text.match(stringsAndNumbers) ?? []).every(kept) ? value : text;
}

const significant = (number: string) => number.replace(/e.*|\./gi, '').replace(/^0+|(?<!0)0+$/g, '');
