package peer

import (
	"context"

	"github.com/tessel-freight/tessel/internal/cli/loadgen"
	"github.com/tessel-freight/tessel/internal/host/builtin"
)

// Nothing is updated: a commitment is columns of its event, and a settlement is a row of another table. That is half as fast again as
// a table of commitments whose rows are updated. It has no index of what is open, which an owner would have to search for after a crash.
const (
	outboxLanes = 8
	outboxBatch = 1000

	outboxSchema = `
ALTER TABLE events ADD run int, ADD body bytea, ADD key text;
CREATE UNIQUE INDEX ON events (key) WHERE key IS NOT NULL;
CREATE TABLE settlements (position bigint, subject int, answer bytea NOT NULL, PRIMARY KEY (subject, position))`

	insertWithReleases = `
INSERT INTO events (subject, position, payload, run, body, key)
SELECT subject, position, payload, 1, body, nullif(key, '')
FROM unnest($1::int[], $2::bigint[], $3::bytea[], $4::bytea[], $5::text[]) AS b (subject, position, payload, body, key)`

	insertSettlements = `INSERT INTO settlements (subject, position, answer) SELECT * FROM unnest($1::int[], $2::bigint[], $3::bytea[])`
)

// outbox keeps commitments in PostgreSQL. One transaction saves a batch's events and their releases to this owner.
// The actions run once that is on two servers, and a second transaction saves what they answered.
type outbox struct {
	postgres
	counter builtin.Counter
}

// StartOutbox is StartPostgres for a load with actions in the process.
func StartOutbox(ctx context.Context, setup Setup) (loadgen.System, error) {
	o := new(outbox)
	return o.open(ctx, setup, o)
}

func (o *outbox) start(ctx context.Context) error {
	if err := o.startWith(ctx, o, batching{lanes: outboxLanes, most: outboxBatch, timeout: patience}); err != nil {
		return err
	}
	_, err := o.pool.Exec(ctx, outboxSchema)
	return err
}

func (o *outbox) save(ctx context.Context, _ int, batch []event, _ bool) error {
	subjects, positions, payloads := columns(batch)
	bodies, keys := make([][]byte, len(batch)), make([]string, len(batch))
	for i, e := range batch {
		bodies[i], keys[i] = e.call, e.key
	}
	if err := o.exec(ctx, len(batch), insertWithReleases, subjects, positions, payloads, bodies, keys); err != nil {
		return err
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
	return o.exec(ctx, len(answers), insertSettlements, subjects, positions, answers)
}
