package peer

import (
	"context"
	"fmt"
	"os"
	"strconv"

	"github.com/tessel-freight/tessel/internal/bench"
	"github.com/tessel-freight/tessel/internal/builtin"
)

type outboxForm struct{ schema, open, settle string }

var outboxForms = map[string]outboxForm{
	"update": {`
CREATE TABLE outbox (position bigint, subject int, run int NOT NULL, body bytea NOT NULL, key text, answer bytea, PRIMARY KEY (subject, position)) WITH (fillfactor = 50);
CREATE UNIQUE INDEX ON outbox (key) WHERE key IS NOT NULL`, `
WITH batch AS (SELECT * FROM unnest($1::int[], $2::bigint[], $3::bytea[], $4::bytea[], $5::text[]) AS b (subject, position, payload, body, key)),
e AS (INSERT INTO events (subject, position, payload) SELECT subject, position, payload FROM batch)
INSERT INTO outbox (subject, position, run, body, key) SELECT subject, position, 1, body, nullif(key, '') FROM batch WHERE body IS NOT NULL`, `
UPDATE outbox o SET answer = b.answer FROM unnest($1::int[], $2::bigint[], $3::bytea[]) AS b (subject, position, answer)
WHERE o.subject = b.subject AND o.position = b.position AND o.run = 1 AND o.answer IS NULL`},
	"append": {`
ALTER TABLE events ADD run int, ADD body bytea, ADD key text;
CREATE UNIQUE INDEX ON events (key) WHERE key IS NOT NULL;
CREATE TABLE settlements (position bigint, subject int, answer bytea NOT NULL, PRIMARY KEY (subject, position))`, `
INSERT INTO events (subject, position, payload, run, body, key)
SELECT subject, position, payload, 1, body, nullif(key, '')
FROM unnest($1::int[], $2::bigint[], $3::bytea[], $4::bytea[], $5::text[]) AS b (subject, position, payload, body, key)`,
		`INSERT INTO settlements (subject, position, answer) SELECT * FROM unnest($1::int[], $2::bigint[], $3::bytea[])`},
}

func envInt(name string) int { n, _ := strconv.Atoi(os.Getenv(name)); return n }

// outbox keeps commitments in PostgreSQL. One transaction saves a batch's events and their releases to this owner.
// The actions run once that is on two servers, and a second transaction saves what they answered.
type outbox struct {
	postgres
	form    outboxForm
	counter builtin.Counter
}

// StartOutbox is StartPostgres for a load with actions in the process.
func StartOutbox(ctx context.Context, setup Setup) (bench.System, error) {
	o := &outbox{form: outboxForms[os.Getenv("FORM")]}
	return o.open(ctx, setup, o)
}

func (o *outbox) start(ctx context.Context) error {
	if err := o.startWith(ctx, o, batching{lanes: envInt("LANES"), most: envInt("BATCH"), timeout: patience}); err != nil {
		return err
	}
	_, err := o.pool.Exec(ctx, o.form.schema)
	return err
}

func (o *outbox) save(ctx context.Context, _ int, batch []event, _ bool) error {
	subjects, positions, payloads := columns(batch)
	bodies, keys := make([][]byte, len(batch)), make([]string, len(batch))
	for i, e := range batch {
		bodies[i], keys[i] = e.call, e.key
	}
	if _, err := o.pool.Exec(ctx, o.form.open, subjects, positions, payloads, bodies, keys); err != nil {
		return fmt.Errorf("%w: %w", errFinal, err)
	}
	subjects, positions = subjects[:0], positions[:0]
	var answers [][]byte
	for i := range batch {
		if e := &batch[i]; e.call != nil {
			e.result = o.counter.Call(e.call)
			subjects, positions, answers = append(subjects, int32(e.subject)), append(positions, int64(e.position)), append(answers, e.result)
		}
	}
	if len(answers) == 0 {
		return nil
	}
	return o.exec(ctx, len(answers), o.form.settle, subjects, positions, answers)
}
