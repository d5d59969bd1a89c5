# A key in one TypeScript state changed other subjects

**Found by** a model's test run on real processes.

**How it showed.** An event wrote under the key `__proto__` of a table that had no prototype. Subjects of another kind then read that field as their own, and saved releases that they had to refuse.

**Cause.** A stored state came back with ordinary prototypes, so the write landed on `Object.prototype`, in the child that all subjects share. `constructor` and `toString` led to shared objects too.

**Fix.** A table with no prototype stays one: in the state's text a tab follows its brace, which is still JSON for any release. For careless apps, the handlers' child removes `__proto__`, and freezes every built-in object that a path of keys can reach.

**What failed, or was not taken.** The first freeze missed `Function.prototype`, which the test reached by `toString.call`. A plain freeze forbids a field named `constructor` on any object, so those became setters.
Giving no object a prototype would break apps that call `hasOwnProperty`.

**Cost.** A decision in the child went from 4.9 to 5.8 µs for a tiny state, and from 13.5 to 16.2 ms for one of 8,000 items, nearly all of it for finding such tables.
A journal with an event that writes to a built-in object now stops its subject, until the app is mended. A library that adds to those objects must do so as it is imported.

**Tests.** In sdk/typescript/test: "no key in one subject's data changes what another reads", and "a table with no prototype stays one, wherever the state is stored".
The second replaces one step of "a replay ends as if the state had been stored after each event", which demanded that such a table gain a prototype.
