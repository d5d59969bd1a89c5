//go:build long && linux

package blackbox

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "github.com/tessel-freight/tessel/api/tesselv1"
)

// backups is where an archive has a site's backups, as docs/internals/storage-format.md says.
const backups = "/backups/" + cluster

// staleBackup is the age past which the status must report a continuous backup.
const staleBackup = 30 * time.Second

// backupStatus is what one status said of the continuous backup. Its times are on the test's clock.
type backupStatus struct {
	span
	BackedUp time.Duration
	Reported bool
}

// restoreReport is what `tessel backup restore --json` prints.
type restoreReport struct {
	Taken       time.Time
	Entries     uint64    `json:",string"`
	KnownUntil  time.Time `json:"known_until"`
	LostEntries uint64    `json:"lost_entries,string"`
}

func (s *system) watchBackup(ctx context.Context, _ *rand.Rand) {
	for s.Archive != "" && pause(ctx, 300*time.Millisecond) {
		start := s.now()
		status, err := ask(s.site(home).anyServer().admin.GetSite, &pb.GetSiteRequest{})
		if at := status.GetArchive().GetBackedUp(); err == nil && at != nil {
			reported := slices.ContainsFunc(status.Problems, func(p string) bool { return strings.Contains(p, "continuous backup") })
			note(s.recorder, &s.BackupStatuses, backupStatus{s.since(start), at.AsTime().Sub(s.began), reported})
		}
	}
}

func (m *machine) archiveFolder() string { return m.dir + "/archive" }

// harmArchive takes the archive away for moments, and at the end for long enough to make the backup stale.
// In the thick of the faults it copies the archive, as what would be left if the site were lost just then.
func (m *machine) harmArchive(ctx context.Context, rng *rand.Rand) {
	outage := func(length time.Duration) {
		must(os.Rename(m.archiveFolder(), m.archiveFolder()+".away"))
		pause(ctx, length)
		must(os.Rename(m.archiveFolder()+".away", m.archiveFolder()))
	}
	briefOutages := func(until time.Duration) {
		limited, cancel := context.WithTimeout(ctx, until)
		defer cancel()
		m.deal(limited, rng, func() string { return "the archive" }, []blow{{"archive away", func() {
			outage(between(rng, 200, 4000))
			pause(limited, between(rng, 4000, 12000))
		}}})
	}
	briefOutages(*duration/3 + time.Duration(rng.Int64N(int64(*duration/4))))
	m.expect("a continuous backup to copy", m.copyArchive)
	deadline, _ := ctx.Deadline()
	briefOutages(time.Until(deadline) - staleBackup - 5*time.Second)
	start := m.now()
	outage(time.Until(deadline))
	note(m.recorder, &m.Faults, fault{m.since(start), "archive away for long", "the archive"})
}

// copyArchive takes each kind of object before those that it names, so the copy lacks nothing that the archive had.
func (m *machine) copyArchive() error {
	from, to, start := m.archiveFolder()+"/"+home, m.archiveFolder()+".old/"+home, m.now()
	must(os.RemoveAll(to))
	must(os.MkdirAll(to+backups, 0o700))
	for _, part := range []string{backups + "/points", backups + "/parts", "/segments"} {
		if err := exec.Command("cp", "-al", from+part, to+part).Run(); err != nil { // An old backup may be deleted meanwhile.
			return err
		}
	}
	m.backup = m.since(start)
	return nil
}

// keepLatestCut adds the word of the site's latest cut to the copy, so that the restore can count its loss.
func (m *machine) keepLatestCut() {
	cuts, err := filepath.Glob(m.archiveFolder() + "/" + home + backups + "/latest-cut-*")
	must(err)
	for _, cut := range cuts {
		must(os.Link(cut, m.archiveFolder()+".old/"+home+backups+"/"+filepath.Base(cut)))
	}
}

// restoreFrom gives a founder the backup in a file or an archive.
func (m *machine) restoreFrom(source string, founder *process) (report restoreReport) {
	run := func(args ...string) []byte {
		out, err := m.command(append([]string{"backup"}, args...)...)
		if err != nil {
			m.t.Fatal(err)
		}
		return out
	}
	if m.Archive == "" {
		run("verify", source)
	} else {
		run("verify", source, "--cluster", cluster, "--site", home)
	}
	must(json.Unmarshal(run("restore", source, "--replace", "-c", founder.dir+".yaml", "--json"), &report))
	return report
}
