package peer

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
	"github.com/tessel-freight/tessel/internal/cli/loadgen"
)

const (
	postgresLanes   = 16
	postgresBatch   = 500
	uniqueViolation = "23505"

	postgresSchema = `
CREATE TABLE events (position bigint, subject int, payload bytea NOT NULL, PRIMARY KEY (subject, position));
CREATE TABLE heads (subject int PRIMARY KEY, epoch int NOT NULL, position bigint NOT NULL) WITH (fillfactor = 50);
INSERT INTO heads SELECT generate_series(0, %d), 1, 0;
ANALYZE heads`

	// The primary key refuses a position that is taken. A new owner would fence
	// the old one by appending an entry.
	insertByKey = `INSERT INTO events (subject, position, payload) SELECT * FROM unnest($1::int[], $2::bigint[], $3::bytea[])`

	// Each subject's head row moves if its epoch and position are as expected.
	// IS TRUE makes the planner hash the moved rows, where it would loop over them.
	insertByHead = `
WITH batch AS (SELECT * FROM unnest($1::int[], $2::bigint[], $3::bytea[]) AS b (subject, position, payload)),
moved AS (
  UPDATE heads h SET position = b.last
  FROM (SELECT subject, min(position) AS first, max(position) AS last FROM batch GROUP BY subject) b
  WHERE h.subject = b.subject AND h.epoch = 1 AND h.position = b.first - 1 RETURNING h.subject)
INSERT INTO events (subject, position, payload) SELECT * FROM batch WHERE (subject IN (SELECT subject FROM moved)) IS TRUE`
)

// postgres saves a batch with one prepared statement.
type postgres struct {
	trio
	insert string
	pool   *pgxpool.Pool
}

// StartPostgres starts a primary and two standbys. Appends are fenced by the journal's key alone, which is fastest.
func StartPostgres(ctx context.Context, setup Setup) (loadgen.System, error) {
	p := &postgres{insert: insertByKey}
	return p.open(ctx, setup, p)
}

// StartPostgresHeads is StartPostgres with a row for each subject, whose epoch and position every append checks.
func StartPostgresHeads(ctx context.Context, setup Setup) (loadgen.System, error) {
	p := &postgres{insert: insertByHead}
	return p.open(ctx, setup, p)
}

func (p *postgres) start(ctx context.Context) error {
	return p.startWith(ctx, p, batching{lanes: postgresLanes, most: postgresBatch, timeout: patience})
}

func (p *postgres) startWith(ctx context.Context, j journal, b batching) error {
	if err := p.startServers(ctx, b.lanes); err != nil {
		return err
	}
	p.owner = newOwner(j, p.setup.Subjects, b)
	_, err := p.pool.Exec(ctx, fmt.Sprintf(postgresSchema, p.setup.Subjects-1))
	return err
}

func (p *postgres) Leader(context.Context) (*devcluster.Process, error) { return p.servers[0], nil }

// DiskBytes leaves out the log, whose size follows the settings and not the events.
func (p *postgres) DiskBytes() (int64, error) {
	var tables []string
	for i := range p.servers {
		tables = append(tables, filepath.Join(p.dataDir(i), "base"))
	}
	return devcluster.FolderBytes(tables...)
}

func columns(batch []event) (subjects []int32, positions []int64, payloads [][]byte) {
	subjects, positions, payloads = make([]int32, len(batch)), make([]int64, len(batch)), make([][]byte, len(batch))
	for i, e := range batch {
		subjects[i], positions[i], payloads[i] = int32(e.subject), int64(e.position), e.payload
	}
	return subjects, positions, payloads
}

func (p *postgres) save(ctx context.Context, _ int, batch []event, _ bool) error {
	subjects, positions, payloads := columns(batch)
	return p.exec(ctx, len(batch), p.insert, subjects, positions, payloads)
}

// exec runs a statement, as a transaction of its own, that must change so many rows.
func (p *postgres) exec(ctx context.Context, rows int, statement string, arguments ...any) error {
	tag, err := p.pool.Exec(ctx, statement, arguments...)
	refusal, refused := errors.AsType[*pgconn.PgError](err)
	switch {
	case refused && refusal.Code == uniqueViolation, err == nil && tag.RowsAffected() != int64(rows):
		return errFenced
	case err != nil:
		return fmt.Errorf("%w: %w", errFinal, err) // There is no other server to try.
	}
	return nil
}

func (p *postgres) Read(ctx context.Context, subject int, each func(uint64, []byte)) error {
	var position uint64
	var payload []byte
	rows, _ := p.pool.Query(ctx, "SELECT position, payload FROM events WHERE subject = $1 ORDER BY position", subject) // The rows carry the error.
	_, err := pgx.ForEachRow(rows, []any{&position, &payload}, func() error {
		each(position, payload)
		return nil
	})
	return err
}
