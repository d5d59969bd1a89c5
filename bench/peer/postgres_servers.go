package peer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tessel-freight/tessel/internal/cli/devcluster"
)

const (
	postgresPackage = "postgresql=18"
	// nobody runs PostgreSQL, which refuses to run as root.
	nobody = 65534
	// warmSegments is how many 16 MiB log files are made ready before the load.
	warmSegments = 64
)

// A commit waits for the primary's flush and one standby's, as a majority of three does.
var postgresSettings = []string{
	"listen_addresses=127.0.0.1", "unix_socket_directories=", "dynamic_shared_memory_type=mmap",
	"fsync=on", "synchronous_commit=on", "synchronous_standby_names=ANY 1 (s2, s3)",
	"shared_buffers=4GB", "wal_buffers=64MB", "min_wal_size=2GB", "max_wal_size=8GB", "checkpoint_timeout=15min",
	"jit=off", "plan_cache_mode=force_generic_plan", "random_page_cost=1.1",
}

// InstallPostgres installs PostgreSQL from conda-forge in a temporary folder, and returns the folder of its programs.
func InstallPostgres(ctx context.Context) (bin string, remove func(), err error) {
	if _, err := exec.LookPath("micromamba"); err != nil {
		return "", nil, fmt.Errorf("put micromamba on PATH, or name PostgreSQL's bin folder with --postgres-bin: %w", err)
	}
	dir, err := os.MkdirTemp("", "tessel-postgres-")
	if err != nil {
		return "", nil, err
	}
	remove = func() { _ = os.RemoveAll(dir) }
	prefix := filepath.Join(dir, "env")
	install := exec.CommandContext(ctx, "micromamba", "create", "--quiet", "--yes", "--prefix", prefix, "--channel", "conda-forge", postgresPackage)
	if err := errors.Join(os.Chmod(dir, 0o755), output(install)); err != nil {
		remove()
		return "", nil, err
	}
	return filepath.Join(prefix, "bin"), remove, nil
}

func (p *postgres) startServers(ctx context.Context, connections int) error {
	addresses, err := p.reserve()
	if err != nil {
		return err
	}
	password := rand.Text()
	if err := p.initialize(ctx, password); err != nil {
		return err
	}
	primary := fmt.Sprintf("postgres://bench:%s@%s/postgres?sslmode=disable", password, addresses[0])
	if err := p.serve(addresses[0]); err != nil {
		return err
	}
	if p.pool, err = pgxpool.New(ctx, fmt.Sprintf("%s&pool_max_conns=%d", primary, connections)); err != nil {
		return err
	}
	p.cleanups = append(p.cleanups, p.pool.Close)
	if err := p.await(ctx, "connect to PostgreSQL", p.pool.Ping); err != nil {
		return err
	}
	for i := 1; i < devcluster.Size; i++ {
		name := serverName(i)
		err := p.tool(ctx, "pg_basebackup", "--dbname", primary+"&application_name="+name, "--pgdata", p.dataDir(i),
			"--checkpoint", "fast", "--write-recovery-conf", "--create-slot", "--slot", name, "--no-sync")
		if err == nil {
			err = p.serve(addresses[i])
		}
		if err != nil {
			return err
		}
	}
	return p.await(ctx, "wait for the standbys", p.standbysReady)
}

func (p *postgres) initialize(ctx context.Context, password string) error {
	file := filepath.Join(p.dir, "password")
	err := os.WriteFile(file, []byte(password), 0o600)
	if err == nil && os.Geteuid() == 0 {
		err = errors.Join(os.Chown(p.dir, nobody, nobody), os.Chown(file, nobody, nobody))
	}
	if err != nil {
		return err
	}
	return p.tool(ctx, "initdb", "--pgdata", p.dataDir(0), "--username", "bench", "--auth", "scram-sha-256", "--pwfile", file, "--no-locale", "--no-sync")
}

func (p *postgres) standbysReady(ctx context.Context) error {
	var ready int
	err := p.pool.QueryRow(ctx, "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming' AND sync_state = 'quorum'").Scan(&ready)
	if err == nil && ready != devcluster.Size-1 {
		return fmt.Errorf("%d are streaming", ready)
	}
	return err
}

// serve starts the next server, with its spare log files.
func (p *postgres) serve(address string) error {
	i := len(p.servers)
	if err := warmLog(filepath.Join(p.dataDir(i), "pg_wal")); err != nil {
		return err
	}
	_, port, _ := net.SplitHostPort(address) // It came from a socket.
	args := []string{"-D", p.dataDir(i), "-p", port}
	for _, setting := range postgresSettings {
		args = append(args, "-c", setting)
	}
	if err := p.launch(func(cmd *exec.Cmd) { p.prepare(cmd, "postgres") }, args...); err != nil {
		return err
	}
	// SIGQUIT ends the server's children and frees its shared memory, with no checkpoint.
	p.cleanups = append(p.cleanups, func() {
		if server := p.servers[i]; server.Running() {
			_ = syscall.Kill(server.PID(), syscall.SIGQUIT)
			server.Stop()
		}
	})
	return nil
}

// warmLog adds zeroed log files. A server that has run for a while reuses old
// ones, whereas a new one would stall its commits to fill each with zeros.
func warmLog(dir string) error {
	const firstSpare = 8 // past those that initdb and the backups use
	zeros := make([]byte, 8<<10)
	for n := range warmSegments {
		file, err := os.OpenFile(filepath.Join(dir, fmt.Sprintf("%08X%08X%08X", 1, 0, firstSpare+n)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		// A page at a time, as PostgreSQL writes, or the kernel would later flush in larger units.
		for written := 0; written < 16<<20 && err == nil; written += len(zeros) {
			_, err = file.Write(zeros)
		}
		if os.Geteuid() == 0 {
			err = errors.Join(err, file.Chown(nobody, nobody))
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (p *postgres) tool(ctx context.Context, program string, args ...string) error {
	cmd := exec.CommandContext(ctx, filepath.Join(p.setup.PostgresBin, program), args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{}
	p.prepare(cmd, program)
	return output(cmd)
}

func (p *postgres) prepare(cmd *exec.Cmd, program string) {
	cmd.Path = filepath.Join(p.setup.PostgresBin, program)
	cmd.Args[0], cmd.Dir, cmd.Env = cmd.Path, p.dir, []string{"LC_ALL=C"}
	if os.Geteuid() == 0 {
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
	}
}
