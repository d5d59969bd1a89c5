// JSON as text. Parsing a user's payload would reorder its keys, merge duplicates and round its numbers.

/** Strings, which may be cut short, brackets, separators, and whatever else lies between. */
export const tokens = text => text.match(/"[^"\\]*(?:\\.[^"\\]*)*"?|[[\]{}:,]|[^"[\]{}:,]+/g) ?? [];

const nesting = token => Number(token === '{' || token === '[') - Number(token === '}' || token === ']');

/** Parses one of the API's answers, which have no white space. Each field named data stays JSON text. */
export function parseAnswer(text) {
  const [all, kept] = [tokens(text), []];
  for (let i = 0; i < all.length;) {
    if (all[i - 2] !== '"data"' || all[i - 1] !== ':') {
      kept.push(all[i++]);
      continue;
    }
    const from = i;
    for (let depth = nesting(all[i++]); depth > 0 && i < all.length;) depth += nesting(all[i++]);
    kept.push(JSON.stringify(all.slice(from, i).join('')));
  }
  return JSON.parse(kept.join(''));
}

/** Puts each member and element on a line of its own. */
export function indented(text) {
  let depth = 0;
  const newLine = () => `\n${'  '.repeat(depth)}`;
  return tokens(text).map((token, i, all) => {
    depth += nesting(token);
    if (token === ',' || (nesting(token) > 0 && nesting(all[i + 1]) >= 0)) return token + newLine();
    if (nesting(token) < 0 && nesting(all[i - 1]) <= 0) return newLine() + token;
    return token === ':' ? ': ' : token;
  }).join('');
}
